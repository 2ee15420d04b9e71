package world

// Sends returns when p sends a report that ends at time t. That is later than t if a bad link holds it back.
func (p *Person) Sends(t int64) int64 { return p.deliver(t).At }

package votes

// MarksCutOffSenders reports whether a sender who has lost the connection leaves a mark. Copies of release 4.0.0 would leave none,
// so that begins at the same entry of the log as CountSessions.
func (v Voter) MarksCutOffSenders() bool { return v.book != nil && v.book.bySession }

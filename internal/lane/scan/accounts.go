package scan

import (
	"encoding/binary"
	"errors"
	"slices"

	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/varint"
	"example.com/freezeframe/report"
)

// AccountsQuestion asks for the reports of a few people: those of each of their
// sessions that joined before the span's end or has a report that ends in it.
type AccountsQuestion struct {
	_            struct{} `cbor:",toarray"`
	Participants []string
	Ends         clock.Span
}

func (a *Answer) accounts(q *Question, lane Lane) error {
	if q.Accounts == nil {
		return nil
	}
	slots, err := sessionsToRead(lane, q.Accounts.Participants, q.Sessions, q.Accounts.Ends)
	if err != nil {
		return err
	}
	for _, slot := range slots {
		reports, err := reportsOf(lane, slot, q.Accounts.Ends, q.Projected && lane.Roster().Participant(slot) != q.Whole)
		if err != nil {
			return err
		}
		session := lane.Roster().Session(slot)
		session.LeftAt, session.Remark = 0, report.Remark{} // they can change after a verdict is final, so the rules must not see them
		if len(reports) == 0 && stayAt(lane, slot).To < lane.Expired() {
			session.Name = "" // the session itself is removed a little later
		}
		if len(reports) > 0 || session.JoinedAt < q.Accounts.Ends.To {
			a.Accounts = append(a.Accounts, Packed{Session: session, Rows: reports})
		}
	}
	return nil
}

// Projecting is a Lane that has a quicker way to projected reports than reading them whole.
type Projecting interface {
	Projected(slot uint32, ends clock.Span) (account.Rows, error)
}

func reportsOf(lane Lane, slot uint32, ends clock.Span, projected bool) (account.Rows, error) {
	if quick, is := lane.(Projecting); is && projected {
		return quick.Projected(slot, ends)
	}
	rows, err := lane.Reports(slot, ends)
	var projector account.Projector
	for i := 0; projected && i < len(rows); i++ {
		rows[i] = projector.Row(rows[i])
	}
	return rows, err
}

// Packed is an account as lanes hold it. Only the query service unpacks it.
type Packed struct {
	Session report.Session
	Rows    account.Rows
}

func byAccount(a, b Packed) int { return byID(&a.Session, &b.Session) }

// Accounts travel as layouts and rows. They are the bulk of a ticket's bytes, and CBOR would spell out each field of each report.
type Accounts []Packed

// Unpack returns the accounts as the rules read them.
func (as Accounts) Unpack() []account.Account { return as.UnpackIn(nil) }

// UnpackIn is Unpack into a memory, which may be nil.
func (as Accounts) UnpackIn(memory *account.Memory) (accounts []account.Account) {
	for i := range as {
		accounts = append(accounts, account.Account{Session: as[i].Session, Reports: as[i].Rows.UnpackIn(memory)})
	}
	return accounts
}

var errAccounts = errors.New("the accounts are malformed")

// MarshalBinary writes each session and its reports. A layout is written only when it changes.
func (as Accounts) MarshalBinary() (out []byte, _ error) {
	out, previous := make([]byte, 0, as.size()), ""
	for i := range as {
		s := &as[i].Session
		for _, text := range [...]string{s.ID, s.Participant, s.Name, string(s.Role), string(s.Tags)} {
			out = varint.AppendBytes(out, text)
		}
		out = binary.AppendUvarint(binary.AppendVarint(out, s.JoinedAt), uint64(len(as[i].Rows)))
		for _, r := range as[i].Rows {
			changed := ""
			if r.Layout.Encoded != previous {
				changed, previous = r.Layout.Encoded, r.Layout.Encoded
			}
			out = varint.AppendBytes(varint.AppendBytes(out, changed), r.Bytes)
			out = binary.AppendVarint(binary.AppendVarint(out, r.At.End), int64(r.At.Err))
		}
	}
	return out, nil
}

// size is about what MarshalBinary writes.
func (as Accounts) size() (n int) {
	const sessionBytes, rowBytes = 128, 12
	var previous *report.Layout
	for i := range as {
		n += sessionBytes
		for _, r := range as[i].Rows {
			if n += rowBytes + len(r.Bytes); r.Layout != previous {
				n, previous = n+len(r.Layout.Encoded), r.Layout
			}
		}
	}
	return n
}

// UnmarshalBinary reads what MarshalBinary wrote. It leaves the rows as they are, as a lane has checked them, and most are never unpacked.
func (as *Accounts) UnmarshalBinary(b []byte) (err error) {
	*as = nil
	in := varint.NewReader(slices.Clone(b))
	var layout *report.Layout
	layouts := map[string]*report.Layout{}
	for in.More() {
		a := Packed{Session: report.Session{
			ID: string(in.Bytes()), Participant: string(in.Bytes()), Name: string(in.Bytes()), Role: report.Role(in.Bytes()),
			Tags: report.Tags(in.Bytes()), JoinedAt: in.Int(),
		}}
		count := int(in.UpTo(int64(len(in.Rest())))) // a row takes at least a byte
		a.Rows = slices.Grow(a.Rows, count)
		for range count {
			if changed := in.Bytes(); len(changed) > 0 {
				if layout = layouts[string(changed)]; layout == nil {
					layout, err = report.ParseLayout(changed)
					layouts[string(changed)] = layout
				}
			}
			if err != nil || layout == nil {
				return errAccounts
			}
			a.Rows = append(a.Rows, account.Row{Layout: layout, Bytes: in.Bytes(), At: clock.Placement{End: in.Int(), Err: int32(in.Int())}})
		}
		*as = append(*as, a)
	}
	return in.Err()
}

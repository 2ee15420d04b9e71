package query

import (
	"maps"
	"slices"

	"example.com/freezeframe/internal/diagnosis/episode"
	"example.com/freezeframe/internal/diagnosis/rules"
	"example.com/freezeframe/internal/diagnosis/stat"
	"example.com/freezeframe/internal/diagnosis/timeline"
	"example.com/freezeframe/internal/lane/account"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lane/summary"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/report"
)

// media returns how the room's tracks fared: counted session by session if the sight has a headcount, and otherwise estimated.
func (v *visit) media(s *sight, byRelay bool) (timeline.Media, error) {
	m := s.Media(s.senders, byRelay)
	if s.count != nil {
		s.count.Recount(&m)
		return m, nil
	}
	return v.refine(s, m, byRelay)
}

// refine gives an estimate what the tracks' counts in each step cannot tell: how the trouble lay within a long step, and who had no track.
func (v *visit) refine(s *sight, m timeline.Media, byRelay bool) (timeline.Media, error) {
	if seconds := s.SecondsQuery(s.senders); seconds != nil {
		answer, err := v.ask.Ask(seconds)
		if err != nil {
			return m, err
		}
		m = s.WithSeconds(s.senders, seconds, answer).Media(s.senders, byRelay)
	}
	toll, err := s.unlisted()
	if err == nil {
		m.AddUnlisted(v.grid, &s.census, toll)
	}
	return m, err
}

// tollUnlisted says what those of a large room lost who listed no track. It takes no round if they are few.
func (v *visit) tollUnlisted(s *sight) (*timeline.Toll, error) {
	q := s.UnlistedQuestion(&s.census, s.thorough())
	if q == nil || s.flooded || s.InventsTracks() {
		return new(timeline.Toll), nil
	}
	// A lost sender's own reports tell a crash from leaving.
	lost := slices.Concat(s.Removal.Senders, s.lostDuring(q.Span.Widen(searchMargin, 0), s.Senders()))
	if err := v.addSenders(s, q, slices.Compact(slices.Sorted(slices.Values(lost)))); err != nil {
		return nil, err
	}
	return v.askToll(q)
}

// countEveryone gives a sight its headcount, unless the room is too large for one.
func (v *visit) countEveryone(s *sight) error {
	// The cells do not show those who take in nothing, as in a keynote's lobby.
	populous := slices.ContainsFunc(s.census.Reports, func(reports int) bool { return reports > mostCounted*int(v.grid.Step/report.DefaultDur) })
	if s.needs&withoutHeadcount != 0 || s.flooded || populous || !s.Countable() {
		return nil
	}
	answer, err := v.ask(&scan.Question{Everyone: true, Reported: true, During: rules.Reads(v.grid.Span)})
	if err != nil {
		return err
	}
	present, few := toCount(answer.People, v.grid)
	if !few {
		return nil
	}
	ends := rules.Reads(v.grid.Span)
	// If nobody takes in anything, only earlier reports tell whether a lost sender's tracks were removed. A moment then reads as many as a timeline that ends with it.
	if v.grid.Length() == report.DefaultDur && len(s.Senders()) == 0 && len(present)*timeline.DefaultLength <= mostCountedMs/2 {
		ends.From -= timeline.DefaultLength
	}
	count, read, err := v.headcount(present, nil, ends)
	switch {
	case apierr.Is(err, apierr.TooLarge):
		return nil
	case err != nil:
		return err
	}
	s.count, s.named = count, sendersIn(read.accounts)
	// The jurors' tickets read the same reports. In a gallery they do better to ask again, as they need a twentieth of the others'.
	if len(s.named) <= account.ProjectedOver {
		s.room = read
	}
	return nil
}

// headcount reads the people's reports as a verdict would, and also returns a room that has those reports.
// Of some of the people it may be told to read only some sessions.
func (v *visit) headcount(people []string, sessions map[string][]string, ends clock.Span) (_ *timeline.Headcount, room foreseen, _ error) {
	people = slices.Compact(slices.Sorted(slices.Values(people)))
	answer, err := v.ask(&scan.Question{Accounts: &scan.AccountsQuestion{Participants: people, Ends: ends}, Sessions: sessions})
	if err != nil {
		return nil, room, err
	}
	room = foreseen{rounds: v.ask.projected(""), ends: ends, accounts: answer.Accounts, whole: true}
	if sessions == nil {
		room.people = people
	}
	sent, err := room.Round(rules.Question{People: sendersIn(answer.Accounts), Ends: ends, Dispensable: true})
	if err != nil {
		return nil, room, err
	}
	later, err := v.longReportsAfter(answer.Accounts, ends.To)
	if err != nil {
		return nil, room, err
	}
	reader, count := episode.NewLossReader(sent.Accounts, ends, func() error { return outOfTime(v.ctx) }), timeline.NewHeadcount(v.grid)
	several := ofThoseWithSeveral(answer.Accounts)
	for _, packed := range answer.Accounts {
		a := account.Account{Session: packed.Session, Reports: append(slices.Clip(packed.Rows), later[packed.Session.ID]...).Unpack()}
		losses, err := reader.Read(a, several[a.Session.Participant], v.grid.Span)
		if err != nil {
			return nil, room, err
		}
		count.Add(&a, losses)
	}
	return count, room, nil
}

// ofThoseWithSeveral returns, by participant, the accounts of those who have more than one.
func ofThoseWithSeveral(accounts scan.Accounts) map[string][]account.Account {
	count, several := map[string]int{}, map[string][]account.Account{}
	for i := range accounts {
		count[accounts[i].Session.Participant]++
	}
	for _, packed := range accounts {
		if who := packed.Session.Participant; count[who] > 1 {
			several[who] = append(several[who], account.Account{Session: packed.Session, Reports: packed.Rows.Unpack()})
		}
	}
	return several
}

// longReportsAfter returns, by session, the reports that tell of the grid and end too late to have been read with it, as a background tab's may.
// It takes a round only if some of the accounts stop short of the grid's end.
func (v *visit) longReportsAfter(accounts scan.Accounts, readUntil int64) (map[string]account.Rows, error) {
	q := &scan.Question{Accounts: &scan.AccountsQuestion{Ends: clock.Span{From: readUntil, To: v.grid.To + summary.LongestMs}}, Sessions: map[string][]string{}}
	for i := range accounts {
		a, heardUntil := &accounts[i], accounts[i].Session.JoinedAt
		for _, r := range a.Rows {
			heardUntil = max(heardUntil, r.At.End)
		}
		if mayBeInOne := heardUntil < v.grid.To && heardUntil+summary.LongestMs >= readUntil; mayBeInOne {
			q.Sessions[a.Session.Participant] = append(q.Sessions[a.Session.Participant], a.Session.ID)
		}
	}
	if q.Accounts.Participants = slices.Sorted(maps.Keys(q.Sessions)); len(q.Sessions) == 0 || q.Accounts.Ends.Empty() {
		return nil, nil
	}
	answer, err := v.ask(q)
	if err != nil {
		return nil, err
	}
	later := map[string]account.Rows{}
	for _, a := range answer.Accounts {
		if slices.ContainsFunc(a.Rows.Unpack(), func(r account.Placed) bool { return r.Interval().From < v.grid.To }) {
			later[a.Session.ID] = a.Rows
		}
	}
	return later, nil
}

// sendersIn returns, in order, those whose tracks some accounts list, as received or as sent without a connection. If they are too many, it keeps those who are listed most.
func sendersIn(accounts scan.Accounts) []string {
	reports, listed := map[*report.Layout]int64{}, map[string]int64{}
	for i := range accounts {
		for _, r := range accounts[i].Rows {
			if reports[r.Layout]++; len(r.Layout.Shape.Sent) > 0 && r.Layout.Shape.Connection > report.Connected {
				listed[accounts[i].Session.Participant]++
			}
		}
	}
	for layout, n := range reports {
		for i := range layout.Shape.Received {
			listed[layout.Shape.Received[i].From] += n
		}
	}
	senders := slices.Sorted(maps.Keys(listed))
	stat.SortByWeight(senders, func(sender string) int64 { return listed[sender] })
	return slices.Sorted(slices.Values(senders[:min(len(senders), timeline.MaxSenders)]))
}

// sample returns some of those whom a large room's windows show as hit in the visit's one step, counted as a small room is.
func (v *visit) sample(s *sight) (*timeline.Headcount, error) {
	answer, err := v.ask.Ask(s.MomentQuery(s.senders))
	if err != nil {
		return nil, err
	}
	var people []string
	sessions := map[string][]string{}
	for _, moment := range answer.Moments {
		for _, sufferer := range moment.Sufferers {
			people, sessions[sufferer.Participant] = append(people, sufferer.Participant), append(sessions[sufferer.Participant], sufferer.Session)
		}
	}
	for _, attached := range answer.Attached {
		for _, viewer := range attached.First {
			people, sessions[viewer.Participant] = append(people, viewer.Participant), append(sessions[viewer.Participant], viewer.Session)
		}
	}
	return v.countReadable(people, sessions, rules.Reads(v.grid.Cover(s.Removal.Span)))
}

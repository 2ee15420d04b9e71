package ingest

// sendersInARow go before each viewer, so that many senders cannot keep the viewers out for good.
const sendersInARow = 3

// line is the streams that wait for a turn, senders and viewers each in the order in which they came.
type line struct {
	senders, viewers []*Stream
	// passed counts the senders that have had a turn since a viewer did.
	passed int
}

func (l *line) len() int { return len(l.senders) + len(l.viewers) }

func (l *line) join(s *Stream) {
	if s.allowance.sender {
		l.senders = append(l.senders, s)
	} else {
		l.viewers = append(l.viewers, s)
	}
}

func (l *line) sendersNext() bool {
	return len(l.viewers) == 0 || len(l.senders) > 0 && l.passed < sendersInARow
}

func (l *line) first() *Stream {
	if l.sendersNext() {
		return l.senders[0]
	}
	return l.viewers[0]
}

// advance drops the first, which has had its turn or has given up.
func (l *line) advance(hadTurn bool) {
	if l.sendersNext() {
		l.senders[0], l.senders = nil, l.senders[1:]
		if hadTurn {
			l.passed++
		}
	} else {
		l.viewers[0], l.viewers = nil, l.viewers[1:]
		if hadTurn {
			l.passed = 0
		}
	}
}

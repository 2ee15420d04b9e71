package incident

import (
	"slices"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
)

func TestAnEstimateOnlyOpensAndFollows(t *testing.T) {
	counted := func(sender string, start, end int64) Incident {
		i := Incident{Blame: verdict.Blame{Side: verdict.Sender, Culprit: sender}, Start: start, End: end}
		i.describe()
		return i
	}
	estimated := func(sender string, start, end int64) Incident {
		i := counted(sender, start, end)
		i.MarkEstimated()
		return i
	}
	type list = []Incident
	open, ended := estimated("anna", 1000, 0), counted("anna", 1000, 9000)
	for name, c := range map[string]struct {
		before, estimate, want list
		enough                 bool
	}{
		"nothing happens":                {nil, nil, nil, true},
		"it opens":                       {nil, list{open}, list{open}, true},
		"it goes on":                     {list{counted("anna", 1000, 0)}, list{open}, list{open}, true},
		"it ends":                        {list{open}, list{estimated("anna", 1000, 9000)}, nil, false},
		"it was over before it was seen": {nil, list{estimated("anna", 1000, 9000)}, nil, false},
		"it would be withdrawn":          {list{open}, nil, nil, false},
		"it keeps its id":                {list{open}, list{estimated("anna", 6000, 0)}, list{open}, true},
		"an ended one keeps its counts":  {list{ended}, list{estimated("anna", 1200, 9500)}, list{ended}, true},
		"also if the panel misses it":    {list{ended}, nil, list{ended}, true},
		"it would resume":                {list{ended}, list{open}, nil, false},
		"it would end much later":        {list{ended}, list{estimated("anna", 1000, 15_000)}, nil, false},
		"another opens beside it":        {list{ended}, list{estimated("bo", 2000, 0)}, list{ended, estimated("bo", 2000, 0)}, true},
	} {
		if got, enough := Followed(c.before, c.estimate); enough != c.enough || !slices.Equal(got, c.want) {
			t.Errorf("%s: got %+v, %t", name, got, enough)
		}
	}
}

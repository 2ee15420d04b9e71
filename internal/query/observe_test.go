package query_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lane/scan"
	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
	"example.com/freezeframe/internal/storage/recording"
	"example.com/freezeframe/report"
)

type reportEdit = func(who string, second int64, line *recording.Line) bool

// edited changes one person's reports on some seconds. With no change, they are left out.
func edited(person string, from, to int64, change func(*report.Report)) reportEdit {
	return func(who string, second int64, line *recording.Line) bool {
		if !strings.Contains(person, who) || second < from || second >= to {
			return true
		}
		if change != nil {
			change(&line.Report)
		}
		return change != nil
	}
}

// withVoice gives Hal a microphone, which the others take in.
func withVoice(who string, _ int64, line *recording.Line) bool {
	r, zero := &line.Report, report.N(0)
	if who == "Hal" {
		r.Sent = append(r.Sent, report.Sent{Track: "mic", Kind: report.Audio, Packets: report.N(50), Lost: zero})
	} else {
		r.Received = append(r.Received, report.Received{Track: "mic", From: "u-Hal", Kind: report.Audio, Packets: report.N(50), Lost: zero, ConcealedMs: zero})
	}
	return true
}

func TestAVerdictAnswersTheComplaintFirst(t *testing.T) {
	mute := func(r *report.Report) { r.Sent[1].Muted = report.True }
	slow := func(r *report.Report) { r.RTT = report.N(1500) }
	freeze := func(r *report.Report) {
		cam := &r.Received[0]
		cam.Packets, cam.Lost, cam.FramesReceived, cam.FramesDecoded = report.N(20), report.N(70), report.N(0), report.N(0)
	}
	for _, c := range []struct {
		name, who string
		complaint verdict.Complaint
		edits     []reportEdit
		// again is a later registration of the person's session.
		again report.Session
		// kinds are the observations, and rounds how many more those may take than the finding.
		kinds, sentence, reply string
		rounds                 int
	}{
		{name: "a viewer to whom nothing happened", who: "Anna", sentence: "No episode: ", reply: "no interruption"},
		{name: "a host to whom nothing happened", who: "Hal", sentence: "No episode: ", reply: "no interruption"},
		{name: "a short mute is ordinary", who: "Hal", edits: []reportEdit{edited("Hal", 20, 50, mute)}, sentence: "No episode: "},
		{name: "unless they were not heard", who: "Hal", complaint: verdict.OfNotHeard, edits: []reportEdit{edited("Hal", 20, 50, mute)},
			kinds: "muted", sentence: "No freeze, but Hal's microphone was muted for 30 s.", reply: "Your microphone was muted"},
		{name: "a listener is told of the sender's mute", who: "Anna", complaint: verdict.OfNoSound, edits: []reportEdit{edited("Hal", 0, 100, mute)},
			kinds: "muted", sentence: "No freeze, but Hal's microphone was muted throughout.", reply: "The presenter's microphone", rounds: 1},
		{name: "and of the sender's delay", who: "Anna", complaint: verdict.OfDelay, edits: []reportEdit{edited("Hal", 20, 40, slow)},
			kinds: "delay", sentence: "No freeze, but Hal's round trip to the relay was 1.5 s for 20 s", reply: "The presenter's connection", rounds: 3},
		{name: "a slow moment is no delay", who: "Anna", edits: []reportEdit{edited("Anna", 20, 26, slow)}, sentence: "No episode: "},
		{name: "a microphone that gives silence", who: "Hal", complaint: verdict.OfNotHeard,
			edits: []reportEdit{edited("Hal", 0, 100, func(r *report.Report) { r.Sent[1].Packets = report.N(3) })},
			kinds: "silent-microphone", sentence: "No freeze, but Hal's microphone was on and gave only silence", reply: "picked up no sound"},
		{name: "and one that does so in Chromium", who: "Hal", complaint: verdict.OfNotHeard,
			edits: []reportEdit{edited("Hal", 0, 100, func(r *report.Report) { r.Sent[1].Packets = report.N(4 + r.Seq%6) })},
			kinds: "silent-microphone", sentence: "gave only silence"},
		{name: "a brief mute leaves the complaint open", who: "Anna", complaint: verdict.OfNoSound, edits: []reportEdit{edited("Hal", 20, 27, mute)},
			kinds: "muted", sentence: "had no freeze. Hal's microphone was muted for 7 s.", reply: "We cannot measure the volume", rounds: 1},
		{name: "a delay that the relay's others have too", who: "Anna", complaint: verdict.OfDelay, edits: []reportEdit{edited("Anna Bob Hal", 20, 60, slow)},
			kinds: "delay", sentence: "compared on that relay", reply: "for others too"},
		{name: "a camera that is off", who: "Hal", complaint: verdict.OfNotSeen,
			edits: []reportEdit{
				edited("Hal", 0, 100, func(r *report.Report) { r.Sent = r.Sent[1:] }),
				edited("Anna Bob Cleo", 0, 100, func(r *report.Report) { r.Received = r.Received[1:] }),
			},
			kinds: "not-sending", sentence: "No freeze, but Hal's app sent no picture throughout.", reply: "use your camera"},
		{name: "sound that is not played is judged already", who: "Anna", complaint: verdict.OfNoSound,
			edits: []reportEdit{edited("Anna", 20, 40, func(r *report.Report) { r.Received[1].Unplayed = report.True })},
			kinds: "not-played", sentence: "Anna's device", reply: "stopped playing"},
		{name: "the complaint comes before an episode", who: "Anna", complaint: verdict.OfDelay,
			edits: []reportEdit{edited("Anna", 0, 100, slow), edited("Anna", 30, 35, freeze)},
			kinds: "delay", sentence: "Anna's round trip to the relay was 1.5 s for 70 s, so picture and sound came late. Apart from that: Anna's downlink", reply: "had a delay"},
		{name: "echo is not measured", who: "Anna", complaint: verdict.OfEcho, sentence: "The reports do not measure echo", reply: "We cannot measure echo"},
		{name: "whatever else happened", who: "Anna", complaint: verdict.OfLipSync, edits: []reportEdit{edited("Anna", 30, 35, freeze)},
			sentence: "The reports do not measure whether sound and picture were in step. Apart from that: Anna's downlink", reply: "We cannot measure"},
		{name: "several freezes", who: "Anna", edits: []reportEdit{edited("Anna", 15, 18, freeze), edited("Anna", 40, 45, freeze), edited("Anna", 65, 67, freeze)},
			sentence: "it was the worst of 3 episodes, of 10 s in all.", reply: "3 interruptions"},
		{name: "a moderator's removal", who: "Anna", complaint: verdict.OfBeingDropped,
			edits: []reportEdit{edited("Anna", 39, 40, func(r *report.Report) { r.Last = report.True }), edited("Anna", 40, 100, nil)},
			again: report.Session{LeftAt: at(40), Remark: report.Remark{LeftReason: "PARTICIPANT_REMOVED"}},
			kinds: "removed", sentence: `No freeze, but Anna's stay was ended for them, with the reason "PARTICIPANT_REMOVED".`, reply: "ended from our side"},
		{name: "a removal whose reason has a name", who: "Anna", complaint: verdict.OfBeingDropped,
			again: report.Session{LeftAt: at(40), Remark: report.Remark{LeftReason: "Kicked by Helga Stein"}},
			kinds: "removed", sentence: `No freeze, but Anna's stay was ended for them, with the reason "kicked".`, reply: "ended from our side"},
		{name: "being thrown out with no reason given", who: "Anna", complaint: verdict.OfBeingDropped, again: report.Session{LeftAt: at(40)},
			sentence: "The reports do not measure why a stay ended, so they show only that Anna had no freeze.", reply: "cannot rule out"},
		{name: "a failed join of somebody who got in later", who: "Anna", complaint: verdict.OfFailedJoin,
			sentence: "The reports do not measure attempts to join that did not get as far as the room, so they show only that Anna had no freeze.", reply: "cannot rule out"},
		{name: "an ordinary leaving", who: "Anna",
			edits: []reportEdit{edited("Anna", 39, 40, func(r *report.Report) { r.Last = report.True }), edited("Anna", 40, 100, nil)},
			again: report.Session{LeftAt: at(40), Remark: report.Remark{LeftReason: "CLIENT_INITIATED"}}, sentence: "No episode: "},
		{name: "a television", who: "Anna", edits: []reportEdit{edited("Anna", 0, 100, nil)}, again: report.Session{Remark: report.Remark{Measured: report.False}},
			kinds: "no-reports meanwhile", sentence: "Inconclusive: Anna watched on a player that cannot report", reply: "sends us no measurements", rounds: 1},
		{name: "offline while the others were well", who: "Anna", edits: []reportEdit{edited("Anna", 30, 100, nil), edited("Cleo", 32, 40, freeze)},
			kinds: "meanwhile", sentence: "; meanwhile, no trouble was shared by the one other viewer on the same streams and relay r1.", reply: "cannot tell", rounds: 1},
		{name: "offline with the others, who were well for three seconds more", who: "Anna", edits: []reportEdit{edited("Anna", 30, 100, nil), edited("Bob", 33, 100, nil)},
			kinds: "meanwhile", sentence: "fared is known for only 3 s of those 50 s", reply: "cannot tell", rounds: 1},
		{name: "offline while they were hit", who: "Anna",
			edits: []reportEdit{edited("Anna", 30, 100, nil), edited("Cleo", 0, 100, func(r *report.Report) { r.Relay = "r1" }), edited("Bob Cleo", 32, 40, freeze)},
			kinds: "meanwhile", sentence: "; meanwhile, for 8 s, up to 2 of the 2 others on the same streams and relay r1 were without picture or sound.", reply: "cannot tell", rounds: 1},
	} {
		t.Run(c.name, func(t *testing.T) {
			rooms := talk{edit: func(who string, second int64, line *recording.Line) bool {
				kept := withVoice(who, second, line)
				for _, edit := range c.edits {
					kept = kept && edit(who, second, line)
				}
				return kept
			}}.rooms(t)
			var rounds int
			counted := tampered{rooms, func(*scan.Question, *scan.Answer) error { rounds++; return nil }}
			ask := func(complaint verdict.Complaint) (*verdict.Verdict, int) {
				rounds = 0
				v, err := query.New(counted, rooms.End).Verdict(t.Context(), "1", "u-"+c.who, clock.Span{From: at(10), To: at(80)}, query.Options{Complaints: verdict.ComplaintList(complaint)})
				if err != nil {
					t.Fatal(err)
				}
				return v, rounds
			}
			plain, plainRounds := ask("")
			c.again.ID, c.again.Participant = "s-"+c.who, "u-"+c.who
			if err := rooms.AddSession("1", &c.again); err != nil {
				t.Fatal(err)
			}
			v, rounds := ask(c.complaint)
			var kinds []any
			for _, o := range v.Observations {
				kinds = append(kinds, o.Kind)
			}
			if got := strings.Trim(fmt.Sprint(kinds), "[]"); got != c.kinds || !strings.Contains(v.Sentence, c.sentence) || !strings.Contains(v.Reply, c.reply) {
				t.Errorf("got %q, %q and %q", got, v.Sentence, v.Reply)
			}
			if v.Digest != plain.Digest || rounds > plainRounds+c.rounds {
				t.Errorf("the digest is %s after %d rounds, and was %s after %d", v.Digest, rounds, plain.Digest, plainRounds)
			}
			for _, private := range []string{"Hal", "Bob", "Cleo", "u-", "r1", "PARTICIPANT"} {
				if strings.Contains(v.Reply, private) {
					t.Errorf("the reply %q has %q", v.Reply, private)
				}
			}
		})
	}
}

func TestObservationsTakeNoRoundOfAHealthyPersonsTicket(t *testing.T) {
	rooms := talk{edit: withVoice}.rooms(t)
	for who, want := range map[string]int{"u-Anna": 1, "u-Hal": 2} {
		var rounds int
		counted := tampered{rooms, func(*scan.Question, *scan.Answer) error { rounds++; return nil }}
		if _, err := query.New(counted, rooms.End).Verdict(t.Context(), "1", who, clock.Span{From: at(10), To: at(80)}, query.Options{}); err != nil || rounds != want {
			t.Errorf("%s: %d rounds and %v, want %d", who, rounds, err, want)
		}
	}
}

func TestASecondComplaintIsAnsweredWhereThereWasNoFreeze(t *testing.T) {
	v, err := talk{edit: withVoice}.rooms(t).Service().Ask(t.Context(), "Anna, room 1, 20:13: it froze and there was an echo", "UTC", query.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if v.Reading.Complaint != verdict.OfEcho || v.Unmeasured != "echo" {
		t.Errorf("it is read as %q, and says %q", v.Reading.Complaint, v.Sentence)
	}
}

func TestFreeTextIsReadForItsComplaint(t *testing.T) {
	v, err := talk{edit: withVoice}.rooms(t).Service().Ask(t.Context(), "Anna, room 1, 20:13: there was an echo", "UTC", query.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if v.Reading.Complaint != verdict.OfEcho || v.Unmeasured != "echo" {
		t.Errorf("got %+v and %q", v.Reading, v.Sentence)
	}
}

func TestOnlyAProvisionalVerdictMayLackAnObservation(t *testing.T) {
	rooms := talk{edit: edited("Anna", 30, 100, nil)}.rooms(t)
	for _, open := range []bool{true, false} {
		failing := tampered{rooms, func(q *scan.Question, a *scan.Answer) error {
			if open {
				a.Watermark = at(30)
			}
			if q.Windows != nil {
				return apierr.New(apierr.Unavailable, "out of reach")
			}
			return nil
		}}
		v, err := query.New(failing, rooms.End).Verdict(t.Context(), "1", "u-Anna", clock.Span{From: at(10), To: at(80)}, query.Options{})
		if answered := err == nil && v.Status == verdict.Provisional; answered != open || !open && !apierr.Is(err, apierr.Unavailable) {
			t.Errorf("open %v: got %+v and %v", open, v, err)
		}
	}
}

func TestMeanwhileNeverCountsAllOfACrowd(t *testing.T) {
	t.Parallel()
	rooms := &panelRooms{Rooms: onlyWith(webcast.people, nil), from: webcast.people - 1}
	for _, who := range []string{"offline", "tv"} {
		orPanic(0, rooms.AddSession("1", &report.Session{ID: who, Participant: who, Role: report.Viewer, JoinedAt: start}))
	}
	for second := range int64(8) {
		orPanic(0, rooms.AddReport("1", "offline", webcast.report(8, second)))
	}
	for who, want := range map[string]string{"offline": "others of the panel on the same streams and relay", "tv": "no report has come from their app."} {
		v := orPanic(query.New(rooms, rooms.End).Verdict(t.Context(), "1", who, seconds(5, 20), query.Options{}))
		if !strings.Contains(v.Sentence, want) || v.Panel != 0 || rooms.everybody.Load() > 0 {
			t.Errorf("got %q, with the panel %d and %d questions on everybody", v.Sentence, v.Panel, rooms.everybody.Load())
		}
	}
}

package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/query"
)

// The parts of a ticket about Anna Kowalska in room 7731 on Saturday 2 January 2027 at 20:15 in Berlin, written on the Tuesday after.
// Eighteen people were in that room on four evenings, so a part that is dropped or mistaken gives a wrong reading and not a refusal.
var (
	composedRooms = []string{"in room 7731", "in Room #7731", "in 7731", "in meeting 7731", "(room 7731)", "in https://live.example.com/r/7731", "in the class in room 7731"}
	composedDays  = []string{
		"on Saturday", "on Sat", "last Saturday", "Saturday evening", "on Saturday night", "on the 2nd", "on 2 January", "on Jan 2nd", "on 2027-01-02", "on 02.01.2027",
		"on 1/2", "three days ago", "3 days ago", "on Saturday, 2 January", "on Sat 2nd Jan", "on January 2, 2027", "on the second of January",
		"Saturday", "Sat.", "this past Saturday", "on Saturday the 2nd", "on the 2nd of Jan", "on 2/1/27", "on 01/02/2027", "on 2.1.", "Jan 2", "2 Jan", "(Saturday)", "on 2-Jan", "on the second",
		"three nights ago", "on Samstag", "samedi", "on the evening of the 2nd", "on 02/01", "on Sat, 02 Jan 2027",
	}
	composedTimes = []string{
		"at 20:15", "around 8:15pm", "at about 8.15 pm", "at 8:15 p.m.", "at quarter past eight", "at 20h15", "around 8:15", "at 8.15", "at eight fifteen", "from 8:15 to 8:20pm",
		"at 19:15 UTC", "at 7:15pm UK time", "at 2:15pm Eastern", "at 20:15 (GMT+1)", "at 20:15 CET", "at 21:15 Athens time", "at 20:15 my time", "between 20:10 and 20:20",
		"15 minutes after 8pm", "75 minutes into the 7pm class", "just after ten past eight",
		"20:15", "8:15PM", "@ 8:15", "~20:15", "at 20:15:30", "at approx. 20:15", "at 2015 hrs", "at a quarter past 8", "at 15 past 8", "at 8:15 in the evening", "at 8.15pm GMT+1",
		"at 20:15 Berlin time", "at 14:15 -05:00", "at 1:15pm Central", "at 19:15Z", "at 20:15 Europe/Berlin", "at 8:10-8:20", "around 8:15ish", "45 minutes before 9pm", "at 2:15 PM ET (8:15 PM CET)",
	}
	composedTroubles = []string{"the video froze", "the picture got stuck", "everything stopped", "Mark's video froze", "the sound cut out for 10 seconds", "it lagged badly", "I lost the picture", "my screen went black", "Tom Lee was frozen for me", "there was a long freeze"}
	// composedAsides change nothing, though each has a name, a time, a day or a number in it.
	composedAsides = []string{
		"I missed what Grace said.", "Tom Lee was fine.", "My colleague Priya had no problems.", "I joined at 19:05.", "The class started at 7pm.", "I left at 20:50.",
		"I paid 19.50 for this.", "I use Chrome 131.0.6778.86 on macOS 14.6.", "Order number 7732.", "Please call me back at 10:30.", "It was fine on Friday.", "Please reply by Monday.",
		"Will you refund me?", "May I ask why?", "It happened 3 times.", "I have 100/20 Mbit fibre.", "I restarted my laptop at 20:40.", "I have been a customer since 2019.",
		"Mark Jensen was presenting.", "This is really frustrating!", "I could not hear José García at all.", "My next class is on Thursday at 19:00.", "About 1/2 the screen was grey.",
		"Good morning!", "Have a good evening.", "My phone number is +49 170 1234567.", "I sat right next to the router.", "It is 8:20 now.", "I wrote to you yesterday at 9:15.",
		"Zoë Müller had no issues.", "Grace asked a question.", "Ask Katherine Doyle if you need a witness.", "My speed test showed 19.45 Mbps.", "This was my 2nd lesson.", "I need this fixed today.",
		"I am off on Sunday.", "My sister visited on Friday.", "The router was replaced at 7:30pm.", "Tom Lee recommended you.",
	}
	composedFrames = []string{
		"Hi,\n\n%\n\nThanks,\nAnna Kowalska", "Dear Grace,\n\n%\n\nKind regards\nAnna", "% Regards, Anna Kowalska", "My name is Anna Kowalska. %", "Anna here. %", "%\n\nAnna Kowalska\nSent from my iPhone",
		"From: Anna Kowalska <ak@example.com>\nSent: Tuesday, January 5, 2027 8:20 AM\nTo: Tom Lee\nSubject: Frozen video\n\n%", "%\n-- \nAnna Kowalska\nMon-Fri 9:00-17:00 | Room 12, Building B",
		"Hello\n%\nBest,\nAnna K.\n\nOn Mon, Jan 4, 2027 at 7:30 PM Will Amadi <will@example.com> wrote:\n> How can we help?",
		"Hi Mark, % Thanks, anna", "%\n\nCheers, Anna Kowalska\nHead of Sales, Tom Lee Ltd\n+48 22 123 45 67", "Hello, this is Anna Kowalska (u-4411). %", "Name: Anna Kowalska\nMessage: %",
	}
)

// unsignedFrames do not say who wrote the ticket, or name someone who was not in the room.
var unsignedFrames = []string{"%", "Hi Mark,\n\n%\n\nThanks", "% Regards, Peter Hall", "Hi,\n%\nAna", "From: Peter Hall <ph@example.com>\nTo: Anna Kowalska\n\n%", "%\n\nBest,\nAnna Schmidt"}

// composeTicket takes one of each list, and up to three asides, in any order.
func composeTicket(dice *rand.Rand, days, times, frames []string) string {
	pick := func(from []string) string { return from[dice.IntN(len(from))] }
	parts := []string{pick(composedRooms), pick(days), pick(times)}
	dice.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	complaint := strings.Join(strings.Fields(strings.Join(slices.Insert(parts, dice.IntN(len(parts)+1), pick(composedTroubles)), " ")), " ")
	sentences := []string{strings.ToUpper(complaint[:1]) + strings.TrimSuffix(complaint[1:], ".") + "."}
	for range dice.IntN(4) {
		sentences = append(sentences, pick(composedAsides))
	}
	dice.Shuffle(len(sentences), func(i, j int) { sentences[i], sentences[j] = sentences[j], sentences[i] })
	return strings.Replace(pick(frames), "%", strings.Join(sentences, pick([]string{" ", " ", "\n"})), 1)
}

// offersAnnaAndAnother reports whether a question is between her and people whom the text names by their first names.
func offersAnnaAndAnother(err error, text string) bool {
	offered := apierr.From(err).Candidates
	unnamed := func(c apierr.Candidate) bool { return !strings.Contains(text, strings.Fields(c.Name)[0]) }
	isAnna := func(c apierr.Candidate) bool { return c.Participant == "u-4411" }
	return len(offered) > 1 && slices.ContainsFunc(offered, isAnna) && !slices.ContainsFunc(slices.DeleteFunc(offered, isAnna), unnamed)
}

func TestPartsOfATicketDoNotSpoilEachOther(t *testing.T) {
	t.Parallel()
	const tickets, longest = 1500, 30 * 60_000
	// Some frames, troubles and asides name a second person in the room, and do not clear them.
	const percentNamingTwo = 29
	service, none := ticketsService(t), []string{""}
	evening := func(day int) int64 { return time.Date(2027, 1, day, 19, 15, 0, 0, time.UTC).UnixMilli() }
	for name, c := range map[string]struct {
		days, times, frames []string
		// froze is 0 if every ticket must be asked back. Otherwise at most so many percent may be.
		froze   int64
		percent int
	}{
		"whole":     {composedDays, composedTimes, composedFrames, evening(2), 2},
		"no day":    {none, composedTimes, composedFrames, evening(4), 30},
		"no time":   {composedDays, none, composedFrames, 0, 100},
		"no writer": {composedDays, composedTimes, unsignedFrames, 0, 100},
	} {
		dice, questions, whose := rand.New(rand.NewPCG(1, 1)), []string(nil), 0
		for range tickets {
			text := composeTicket(dice, c.days, c.times, c.frames)
			opt := query.Options{At: evening(5) - 8*3_600_000}
			r, err := service.ReadAgainst(t.Context(), text, "Europe/Berlin", opt, findings(t))
			// A ticket that names a second person in the room may ask which it is. Once she is chosen, the rest must be read as well as ever.
			if err != nil && c.froze != 0 && offersAnnaAndAnother(err, text) {
				whose++
				opt.Participant = "u-4411"
				r, err = service.ReadAgainst(t.Context(), text, "Europe/Berlin", opt, findings(t))
			}
			if err != nil {
				questions = append(questions, fmt.Sprintf("%q -> %v", text, err))
			} else if r.Person.Participant != "u-4411" || r.Room != "7731" || r.From > c.froze || r.To <= c.froze || r.To-r.From > longest {
				t.Errorf("%s: %q was misread as %v", name, text, r)
			}
		}
		t.Logf("%s: %d of %d need a question, and %d ask whose they are", name, len(questions), tickets, whose)
		if 100*whose > percentNamingTwo*tickets {
			t.Errorf("%s: %d ask whose they are", name, whose)
		}
		if 100*len(questions) > c.percent*tickets {
			t.Errorf("%s: too many need a question:\n%s", name, strings.Join(questions, "\n"))
		}
	}
}

// A made-up word stands for any that the vocabulary lacks.
func TestAnUnknownWordThatMayChangeTheReadingIsAskedBack(t *testing.T) {
	service, written := ticketsService(t), time.Date(2027, 1, 5, 7, 25, 0, 0, time.UTC).UnixMilli()
	for text, asks := range map[string]bool{
		"Tom Lee, room 7731, froze yesterday at 20:14 Blorvia":           true,
		"Tom Lee, room 7731, froze yesterday at 20:14 (blorv)":           true,
		"Tom Lee, room 7731, yesterday, blorv 8pm":                       true,
		"Tom Lee is in Blorvia. Room 7731 froze yesterday at 20:14.":     true,
		"Tom Lee, room 7731, blorv 20:14":                                true,
		"Tom Lee, room 7731, Blorvday, 20:14":                            true,
		"Tom Lee, room 7731, 20:14, the blorv one":                       true,
		"Room 7731 froze. I blorved at 20:14 yesterday. Tom Lee":         true,
		"The Blorv meeting froze yesterday at 20:14. Tom Lee":            true,
		"Room 7731 blorved Grace Okafor at 20:14. Thanks, Tom Lee":       true,
		"Room 7731 froze yesterday at 19:30.\nRegards\nTom Lee\nLondon":  true,
		"Room 7731 froze yesterday at 19:30.\nRegards\nTom Lee\nMadrid":  false, // the agent's own time
		"Room 7731 froze yesterday at 19:30.\nRegards\nTom Lee\nToronto": false, // he was not there at that time
		"Tom Lee, room all-hands, Blorvday, 15:30":                       false, // he was there on one day only
		"Room 7731 froze yesterday at 20:14. It was blorv. Tom Lee":      false,
	} {
		v, err := service.Ask(t.Context(), text, "Europe/Berlin", query.Options{At: written})
		switch {
		case err == nil && asks:
			t.Errorf("%q was read as %s", text, v.Reading.Text)
		case err != nil && (!asks || len(apierr.From(err).Choices)+len(apierr.From(err).Candidates) == 0):
			t.Errorf("%q: %v", text, err)
		}
	}
}

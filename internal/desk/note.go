package desk

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"html"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"example.com/freezeframe/internal/apiclient"
	"example.com/freezeframe/internal/diagnosis/verdict"
	"example.com/freezeframe/internal/lane/clock"
	"example.com/freezeframe/internal/lib/apierr"
)

const referenceLabel = "Freezeframe reference "

var references = regexp.MustCompile(referenceLabel + `(\w+)-([0-9a-f]{12})`)

// reference is a hash of what an agent would act on. The digest will not do, as it changes with each witness who reports late.
func (a answer) reference(ticket string) string {
	finding := []any{ticket}
	if v := a.verdict; v != nil {
		finding = append(finding, v.Side, v.Cause, v.Culprit, v.Reading.Room, v.Reading.Participant, v.Reading.From)
		// A span is cut at the writing if an episode follows, and at the end of a stay once that is known. Neither is news.
		if !a.untimed && v.Reading.To < a.asked.At {
			finding = append(finding, v.Reading.To)
		}
		if v.Side == verdict.Inconclusive {
			finding = append(finding, v.Start != 0, fmt.Sprint(v.Suspects))
		}
		for _, o := range v.Observations {
			if o.Kind != verdict.Meanwhile {
				finding = append(finding, o.Kind)
			}
		}
		if v.TooEarly {
			finding = append(finding, "too early")
		}
		if v.Cohort != nil {
			finding = append(finding, v.Cohort.Tag, v.Cohort.Value)
		}
	} else if a.question != nil {
		finding = append(finding, slices.ContainsFunc(a.question.Choices, hasEpisode))
		for _, episode := range a.episodesOffered() {
			finding = append(finding, episode)
		}
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", finding))
	return fmt.Sprintf("%s-%x", ticket, sum[:6])
}

// episodesOffered describes, in a fixed order, those episodes of a question back that the ticket can be about.
func (a answer) episodesOffered() (episodes []string) {
	for _, c := range a.question.Choices {
		if hasEpisode(c) && c.Episode.Start <= a.asked.At {
			episodes = append(episodes, fmt.Sprintln(c.Room, c.Participant, c.From, c.Episode.Side))
		}
	}
	slices.Sort(episodes)
	return episodes
}

// asksWhichEpisode is false if the words led to no stay, as the episodes are then only the person's latest.
func (a answer) asksWhichEpisode() bool {
	return a.question != nil && a.question.Code != apierr.NotFound && len(a.episodesOffered()) > 0
}

// referenceIn returns the reference that ends one of this ticket's notes, or "". An earlier one may be somebody's name.
func referenceIn(note, ticket string) string {
	all := references.FindAllStringSubmatch(note, -1)
	if len(all) == 0 || all[len(all)-1][1] != ticket {
		return ""
	}
	return ticket + "-" + all[len(all)-1][2]
}

func hasEpisode(c apierr.Choice) bool { return c.Episode != nil }

// html returns the note. All that comes from the cluster may quote a name or the ticket, and so goes through asText.
func (a answer) html(console, reference, preface string) string {
	n := &noteWriter{console: strings.TrimSuffix(console, "/") + "/#", zone: a.asked.Zone}
	if preface != "" {
		n.paragraph(preface, "")
	}
	if a.verdict != nil {
		n.verdict(a)
	} else {
		n.question(a)
	}
	n.paragraph("", referenceLabel+reference)
	return n.String()
}

type noteWriter struct {
	strings.Builder
	console, zone string
}

func (n *noteWriter) verdict(a answer) {
	v, read := a.verdict, a.verdict.Reading
	n.zone = cmp.Or(read.Zone, n.zone)
	n.paragraph(v.Sentence, "")
	n.paragraph("Read as:", read.Text)
	for _, o := range v.ObservationsBeside() {
		n.paragraph("Also:", o.Sentence)
	}
	n.choices("Their episodes at other times:", otherTimes(read))
	if v.Advice != "" {
		n.paragraph("Advice:", v.Advice)
	}
	if v.Reply != "" {
		n.paragraph("A reply that you could send:", v.Reply)
	}
	if !a.final {
		n.paragraph("", "Some reports are still awaited. Another note follows only if the final verdict differs.")
	}
	complaints := cmp.Or(string(verdict.ListOf(read.Complaints)), string(read.Complaint))
	n.link("p", "Open the evidence in Freezeframe", exactly(apierr.Choice{Room: read.Room, Participant: read.Participant, From: read.From, To: read.To, Complaint: complaints}))
}

// otherTimes returns the person's other episodes as exact questions.
func otherTimes(read *verdict.Reading) (choices []apierr.Choice) {
	if read.OtherTimes == nil {
		return nil
	}
	for _, e := range read.OtherTimes.Episodes {
		choices = append(choices, apierr.Choice{Text: e.Text, Room: read.Room, Participant: read.Participant, From: e.Start, To: e.End})
	}
	return choices
}

func (n *noteWriter) question(a answer) {
	n.paragraph("Freezeframe has no verdict.", a.question.Message)
	n.choices("Their recent episodes:", slices.DeleteFunc(slices.Clone(a.question.Choices), func(c apierr.Choice) bool { return !hasEpisode(c) }))
	n.choices("Times that the ticket may mean:", slices.DeleteFunc(slices.Clone(a.question.Choices), hasEpisode))
	if a.asked.Participant != "" {
		n.link("p", "Open this person in Freezeframe", url.Values{"participant": {a.asked.Participant}})
	} else {
		n.link("p", "Open Freezeframe", url.Values{})
	}
}

func (n *noteWriter) choices(heading string, choices []apierr.Choice) {
	if len(choices) == 0 {
		return
	}
	n.paragraph(heading, "")
	n.WriteString("<ul>")
	for _, c := range choices {
		text := c.Text
		if hasEpisode(c) && c.Episode.Side != "" {
			text += " (side: " + c.Episode.Side + ")"
		} else if c.Clear {
			text += " (no episode)"
		}
		n.link("li", text, exactly(c))
	}
	n.WriteString("</ul>\n")
}

// exactly returns the console's address of an exact question.
func exactly(c apierr.Choice) url.Values {
	page := apiclient.SpanQuery(clock.Span{From: c.From, To: c.To})
	page.Set("room", c.Room)
	page.Set("participant", c.Participant)
	if c.Complaint != "" {
		page.Set("complaint", c.Complaint)
	}
	return page
}

func (n *noteWriter) paragraph(bold, plain string) {
	if bold != "" {
		bold = "<b>" + asText(bold) + "</b> "
	}
	fmt.Fprintf(n, "<p>%s</p>\n", strings.TrimSpace(bold+asText(plain)))
}

func (n *noteWriter) link(element, text string, page url.Values) {
	page.Set("tz", n.zone)
	fmt.Fprintf(n, "<%s><a href=\"%s\">%s</a></%[1]s>\n", element, html.EscapeString(n.console+page.Encode()), asText(text))
}

// asText keeps text from being read as HTML or as a template. Zendesk fills in {{placeholders}} and runs {% tags %},
// and may decode entities before it does, so braces become their full-width forms.
func asText(text string) string {
	return html.EscapeString(strings.Map(func(r rune) rune {
		switch {
		case r == '{':
			return '｛'
		case r == '}':
			return '｝'
		case unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r):
			return ' '
		}
		return r
	}, text))
}

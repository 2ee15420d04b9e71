// Package rules judges whose side an episode was on. docs/rules.md explains the method with an example, and
// docs/architecture.md says how to add a suspect.
//
// A stream takes this way, and a fault hits everybody to the right of it:
//
//	sender's device -> uplink -> sender's relay -> viewer's relay -> downlink -> viewer's device
//
// Package episode finds what a person or their audience lost, and asks the room how everybody else fared then. This
// package accuses a part and weighs it against its rivals. It then joins the episodes that have one culprit
// (finding.go), and puts the worst into words (explain.go, wording.go, counsel.go).
//
// # Why it seldom blames the innocent
//
// Who was hit narrows a fault down, but never convicts. A sender's uplink and their relay, for one, take the stream
// from the same people. So a part is accused only on positive evidence: some report shows the fault there, or shows
// that its neighbours worked. A fault hides those after it, so the tables walk from the sender to the viewer, and stop
// at the first such part (tables*.go).
//
// An accusation is still no proof, since two faults can leave the same traces or fall in the same seconds. To list the
// exceptions pair by pair would take hundreds of rows. So each suspect lists its marks once, each with the kinds of
// fault that cannot explain it (suspects*.go), and one function finds the rivals of any accusation (weigh.go). The
// accused is blamed only if it has none.
//
// A mark is true, false or unknown. It is unknown if it would show only in an absent field, or in a report that has not
// come. An unknown mark leaves its suspect a rival, unless other evidence clears it. So missing evidence leads to an
// inconclusive verdict, and not to the nearest other culprit. That matters most in provisional verdicts, as the reports
// that are late tend to be those of the people in trouble.
//
// Every witness has one vote, whatever its numbers, so one broken client cannot outweigh the rest. In the same way,
// each other room has one vote on a relay, whatever its size (package relayvote). A relay that hit only some of its
// people must also pass a control, since an internet provider leaves the same votes (controls.go).
//
// No method can tell apart two faults that leave the very same reports. Where one of them is rare, it gets the common
// one's verdict, and docs/reference/rules.md lists it.
//
// # Why the same reports give the same verdict
//
// The tables and the marks read only facts (facts*.go, votes.go), and a fact reads only reports and what is missing
// from them. It must not read the wall clock, the watermark or a session's left_at. The room answers in counts, which
// add up in any order, so it does not matter how the room is split into lanes or when a report arrived. The status is
// added afterwards, by package query. Any change that could give the same reports another finding needs a new Version.
//
// # Why a judgement is cheap
//
// Each round of questions waits for the slowest node, so questions that do not depend on each other go together. Three
// rounds fetch the person's reports, those of the senders whom they lost, and the witnesses' counts. Other rooms, a
// sample of a relay's people and the control are fetched only if a fact asks for them. Facts are checked from the left,
// so those that cost a round come last in their row.
package rules

// Package episode finds the stretches in which somebody lost picture or speech. It blames nobody.
//
// A Search reads a viewer's own reports closely (viewing.go, measure.go), or the per-second counts of a sender's
// audience (audience.go), and leaves out what the senders had switched off (sender.go). What remains is joined into
// an Episode for each sender. Episodes of the same time form a Group, and one probe asks the room how everybody
// else fared then (group.go). SenderStats and Link are what one session's own reports say of that time.
package episode

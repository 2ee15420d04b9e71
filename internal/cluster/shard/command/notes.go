package command

// KindNotes has a list of Note as its body. It does not say which were refused: its proposers read what stands.
const KindNotes Kind = 52

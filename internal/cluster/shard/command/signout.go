package command

// KindSignOut is the kind of SignOut.
const KindSignOut Kind = 48

// SignOut ends one sign-in to the console. It is remembered until the cookie would have expired.
type SignOut struct {
	ID    string
	Until int64
}

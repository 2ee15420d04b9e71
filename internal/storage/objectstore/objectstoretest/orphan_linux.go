package objectstoretest

import "syscall"

// The server must not outlive a test that times out.
func init() { attributes = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

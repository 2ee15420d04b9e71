package launch

import (
	"errors"
	"net/netip"
	"os"
	"syscall"
)

// endWithParent leaves no process behind even if the launcher is killed outright.
func endWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }

// Reserve returns the address, with a free port in place of 0. It binds it without listening: then a server
// that names the port can still have it, but the system gives it to nobody else, as it might while a node is down.
func Reserve(address netip.AddrPort) (netip.AddrPort, func(), error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return address, nil, err
	}
	socket := os.NewFile(uintptr(fd), address.String())
	release := func() { _ = socket.Close() }
	err = errors.Join(
		syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(fd, &syscall.SockaddrInet4{Addr: address.Addr().As4(), Port: int(address.Port())}))
	bound, unnamed := syscall.Getsockname(fd)
	if err := errors.Join(err, unnamed); err != nil {
		release()
		return address, nil, err
	}
	return netip.AddrPortFrom(address.Addr(), uint16(bound.(*syscall.SockaddrInet4).Port)), release, nil
}

//go:build !linux

package launch

import (
	"net"
	"net/netip"
	"syscall"
)

// endWithParent has no means outside Linux. There, only Stop ends the processes.
func endWithParent() *syscall.SysProcAttr { return nil }

// Reserve returns the address, with a free port in place of 0. Outside Linux it cannot be held for another process.
func Reserve(address netip.AddrPort) (netip.AddrPort, func(), error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address))
	if err != nil {
		return address, nil, err
	}
	port := listener.Addr().(*net.TCPAddr).Port
	return netip.AddrPortFrom(address.Addr(), uint16(port)), func() {}, listener.Close()
}

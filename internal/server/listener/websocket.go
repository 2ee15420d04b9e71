package listener

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gobwas/ws"

	"example.com/freezeframe/internal/lib/apierr"
	"example.com/freezeframe/internal/lib/tlsrecord"
)

// carrier moves the bytes of many connections.
type carrier interface {
	// adopt takes a connection, with what was read of it already, and later closes it.
	adopt(c *conn, early []byte)
	// close closes all connections, and those adopted later.
	close()
}

// conn is a link in WebSocket frames. It never reads: its carrier feeds it
// whatever has come, so it can wait for the rest of a frame without a goroutine.
type conn struct {
	link
	socket *socket
	// With TLS, either stream is a tls.Conn over the socket, or it is the socket itself and records is set.
	stream  net.Conn
	records *tlsrecord.Session
	fd      int32 // of the socket, once a loop has it
	woken   atomic.Bool

	// Both are nil between messages.
	partial   []byte // a frame that is cut short
	fragments []byte // a message in several frames
	buffered  int    // what the two count against maxBuffered

	closing bool // the close frame is sent, and the client has until link.due to leave
	gone    bool // the carrier should close it now
}

// upgrade makes an admitted request a stream.
func (s *Server) upgrade(w http.ResponseWriter, r *http.Request) {
	stream, buffer, _, err := ws.HTTPUpgrader{Timeout: s.config.timeouts.hello}.Upgrade(r, w)
	if err != nil { // the upgrader has answered
		if stream != nil {
			_ = stream.Close()
		}
		s.release()
		return
	}
	early, _ := buffer.Peek(buffer.Reader.Buffered())
	stream, more := unwrapReturned(stream)
	c := &conn{stream: stream, socket: socketUnder(stream)}
	c.start(s, time.Now())
	s.carrier.adopt(c, slices.Concat(early, more))
}

var (
	errFrame    = apierr.New(apierr.Invalid, "the WebSocket frame is malformed")
	errText     = apierr.New(apierr.Invalid, "messages must be binary")
	errBuffered = apierr.New(apierr.Overloaded, "this server holds too many unfinished messages")
)

// feed handles bytes from the client, which it may overwrite, and sends the answers.
func (c *conn) feed(w *workspace, data []byte) {
	if c.partial != nil {
		c.partial = append(c.partial, data...)
		data = c.partial
	}
	whole := len(data)
	for len(data) > 0 && c.ending == nil && !c.gone {
		size := c.frame(w, data)
		if size == 0 {
			break
		}
		data = data[size:]
	}
	switch {
	case len(data) == 0:
		c.partial = nil
	case c.partial == nil || len(data) < whole:
		c.partial = bytes.Clone(data)
	}
	if !c.account() {
		c.each(func(refused *channel) { refused.stream.NoteOverload() })
		c.end(w, errBuffered)
	}
	if c.ending != nil {
		c.partial, c.fragments = nil, nil
		c.account()
	}
	c.answer(w)
}

// account reports whether the connection may keep its unfinished message. A short one it always may.
func (c *conn) account() bool {
	held := cap(c.partial) + cap(c.fragments)
	if held == c.buffered {
		return true
	}
	total := c.server.buffered.Add(int64(held - c.buffered))
	c.buffered = held
	return total <= maxBuffered || held <= alwaysBuffered
}

// frame handles the first frame of data and returns its size, or 0 if it is not all there.
func (c *conn) frame(w *workspace, data []byte) int {
	w.reader.Reset(data)
	header, err := ws.ReadHeader(&w.reader)
	state := ws.StateServerSide
	if c.fragments != nil {
		state |= ws.StateFragmented
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return 0
	case err != nil || ws.CheckHeader(header, state) != nil:
		c.end(w, errFrame)
		return 0
	case header.OpCode == ws.OpText:
		c.end(w, errText)
		return 0
	case header.OpCode.IsData() && header.Length > int64(c.maxMessage()-len(c.fragments)):
		c.end(w, errTooLarge)
		return 0
	case header.Length > int64(w.reader.Len()):
		return 0
	}
	start := len(data) - w.reader.Len()
	payload := data[start : start+int(header.Length)]
	ws.Cipher(payload, header.Mask, 0)
	if c.hear(w, len(payload)) {
		c.payload(w, header, payload)
	}
	return start + len(payload)
}

func (c *conn) payload(w *workspace, header ws.Header, payload []byte) {
	switch {
	case header.OpCode == ws.OpPong:
	case header.OpCode == ws.OpPing:
		c.write(w, ws.OpPong, payload)
	case header.OpCode == ws.OpClose:
		c.write(w, ws.OpClose, closeNormal)
		c.gone = true
	case !header.Fin && c.fragments == nil:
		c.fragments = append([]byte{}, payload...)
	case !header.Fin:
		c.fragments = append(c.fragments, payload...)
	default:
		if c.fragments != nil {
			payload, c.fragments = append(c.fragments, payload...), nil
		}
		c.receive(w, payload)
		c.reply(w)
	}
}

// attend is for when the connection is due or was woken.
func (c *conn) attend(w *workspace) {
	c.woken.Store(false)
	if c.closing {
		c.gone = c.gone || !w.now.Before(c.due)
		return
	}
	c.tend(w)
	c.answer(w)
}

var closeNormal = ws.NewCloseFrameBody(ws.StatusNormalClosure, "")

// closeStatus is for clients that do not read refusals. See section 7.4.1 of RFC 6455.
func closeStatus(why error) ws.StatusCode {
	switch {
	case errors.Is(why, errFrame):
		return ws.StatusProtocolError
	case errors.Is(why, errText):
		return ws.StatusUnsupportedData
	case errors.Is(why, errTooLarge):
		return ws.StatusMessageTooBig
	}
	return ws.StatusNormalClosure
}

func (c *conn) answer(w *workspace) {
	c.reply(w)
	if !c.finished || c.closing {
		return
	}
	c.write(w, ws.OpClose, ws.NewCloseFrameBody(closeStatus(c.ending), ""))
	c.closing, c.due = true, w.now.Add(c.server.config.timeouts.close)
	if secure, ok := c.stream.(*tls.Conn); ok {
		_ = secure.CloseWrite()
	} else if c.records != nil {
		c.endRecords(w, nil)
	}
	c.gone = c.socket.CloseWrite() != nil || c.gone
}

func (c *conn) reply(w *workspace) {
	if message := w.takeReply(); len(message) > 0 {
		c.write(w, ws.OpBinary, message)
	}
}

// write gives up on a client that does not read: answers are so small that the kernel's buffer holds minutes of them.
func (c *conn) write(w *workspace, op ws.OpCode, payload []byte) {
	if c.gone {
		return
	}
	w.frame.Reset()
	_ = ws.WriteFrame(&w.frame, ws.NewFrame(op, true, payload)) // a bytes.Buffer cannot fail
	_ = c.stream.SetWriteDeadline(w.now.Add(c.server.config.timeouts.close))
	c.gone = c.send(w, w.frame.Bytes()) != nil
}

func (c *conn) send(w *workspace, data []byte) (err error) {
	if c.records != nil {
		w.sealed, err = c.records.Seal(w.sealed[:0], data)
		data = w.sealed
	}
	if err == nil {
		_, err = c.stream.Write(data)
	}
	return err
}

func (c *conn) endRecords(w *workspace, why error) {
	last, err := c.records.SealEnd(w.sealed[:0], why)
	if err == nil {
		_, _ = c.stream.Write(last) // the client may have left
	}
}

func (c *conn) close() {
	c.partial, c.fragments = nil, nil
	c.account()
	_ = c.socket.Close()
	c.link.close()
}

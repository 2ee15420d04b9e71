package recording

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
)

// MaxLineBytes bounds a line. The largest valid report takes about a quarter of it.
const MaxLineBytes = 1 << 20

var errArray = errors.New("the file is one JSON array, and must have one object a line: convert it with jq -c '.[]'")

// Position names a line of a file.
type Position struct {
	File string
	Line int
}

// Wrap returns err with the position in front.
func (p Position) Wrap(err error) error { return fmt.Errorf("%s:%d: %w", p.File, p.Line, err) }

// chunk is a run of whole lines.
type chunk struct {
	first Position
	text  []byte
}

// each visits the lines that are not blank.
func (c chunk) each(visit func(at Position, text []byte) error) error {
	at := c.first
	for text := range bytes.Lines(c.text) {
		// Files that were joined together have byte-order marks in the middle.
		text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))
		if at.Line == 1 && (string(text) == "[" || bytes.HasPrefix(text, []byte("[{"))) {
			return at.Wrap(errArray)
		}
		if len(text) > 0 {
			if err := visit(at, text); err != nil {
				return at.Wrap(err)
			}
		}
		at.Line++
	}
	return nil
}

// chunker cuts a file into chunks.
type chunker struct {
	in   io.Reader
	next Position
	rest []byte // the start of the line that the last chunk left out
	err  error
}

func newChunker(file string, r io.Reader) (*chunker, error) {
	buffered := bufio.NewReaderSize(r, 64<<10)
	r = buffered
	switch magic, _ := buffered.Peek(2); string(magic) {
	case "\x1f\x8b":
		unzipped, err := gzip.NewReader(buffered)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		r = unzipped
	case "\xff\xfe", "\xfe\xff": // UTF-16, as Windows PowerShell writes it
		r = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewDecoder().Reader(buffered)
	}
	return &chunker{in: wholeOrSubset(file, &pastHole{in: r}), next: Position{file, 1}}, nil
}

// pastHole skips the zeros with which a log begins if it was truncated while a process wrote to it.
type pastHole struct {
	in    io.Reader
	begun bool
}

func (h *pastHole) Read(p []byte) (int, error) {
	for {
		n, err := h.in.Read(p)
		if h.begun || n == 0 {
			return n, err
		}
		n = copy(p, bytes.TrimLeft(p[:n], "\x00"))
		h.begun = n > 0
		if h.begun || err != nil {
			return n, err
		}
	}
}

// read fills buffer with the next chunk. After the last one it returns io.EOF.
func (c *chunker) read(buffer *[MaxLineBytes]byte) (chunk, error) {
	size := copy(buffer[:], c.rest)
	for size < len(buffer) && c.err == nil {
		var n int
		n, c.err = c.in.Read(buffer[size:])
		size += n
	}
	whole := size
	if !errors.Is(c.err, io.EOF) {
		whole = bytes.LastIndexByte(buffer[:size], '\n') + 1
	}
	switch {
	case whole > 0:
	case c.err == nil:
		return chunk{}, c.next.Wrap(fmt.Errorf("the line is longer than %d bytes; JSON Lines has one object a line", MaxLineBytes))
	case errors.Is(c.err, io.EOF):
		return chunk{}, io.EOF
	default:
		return chunk{}, c.next.Wrap(fmt.Errorf("cannot read further: %w", c.err))
	}
	read := chunk{first: c.next, text: buffer[:whole]}
	c.rest = append(c.rest[:0], buffer[whole:size]...)
	c.next.Line += bytes.Count(read.text, []byte("\n"))
	return read, nil
}

// EachLine visits the lines of any JSON Lines file, plain or gzipped, leaving out
// blank ones, byte-order marks and line ends. Its errors name the file and line.
func EachLine(file string, r io.Reader, visit func(at Position, text []byte) error) error {
	chunks, err := newChunker(file, r)
	buffer := new([MaxLineBytes]byte)
	for err == nil {
		var c chunk
		c, err = chunks.read(buffer)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = c.each(visit)
		}
	}
	return err
}

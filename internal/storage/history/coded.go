package history

import (
	"encoding/binary"
	"errors"
	"iter"

	"example.com/freezeframe/internal/storage/column"
)

// Coded is a block that is ready to store, by this replica or another:
// the format's version, the size of its rows in 4 bytes, its rows and its summary.
type Coded []byte

const codedHead = 1 + 4

// Code appends the block of a lane's reports, whose slots must ascend. It keeps neither series nor summary.
func Code(dst []byte, series iter.Seq[Series], summary []byte) (Coded, error) {
	start := len(dst)
	dst, err := column.Append(append(dst, formatVersion, 0, 0, 0, 0), series)
	if err != nil {
		return nil, err
	}
	binary.LittleEndian.PutUint32(dst[start+1:], uint32(min(len(dst)-start-codedHead, maxPartBytes)))
	return appendSummary(dst, Section{summary, AsBytes}), nil
}

// WithSummary appends a summary to a block that was coded without one.
func (c Coded) WithSummary(sections ...Section) Coded { return appendSummary(c, sections...) }

// Check says whether this release can store and read the block. It does not decode it.
func (c Coded) Check() error {
	switch {
	case len(c) < codedHead || c[0] != formatVersion:
		return ErrVersion
	case len(c) > maxPartBytes || int64(c.rowBytes()) > int64(len(c.content())):
		return errors.New("the block is too large, or cut short")
	}
	return column.Read(column.Bytes(c.content()[:c.rowBytes()]), []uint32{}, nil)
}

func (c Coded) rowBytes() uint32 { return binary.LittleEndian.Uint32(c[1:]) }
func (c Coded) content() []byte  { return c[codedHead:] }

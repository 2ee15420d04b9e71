package history

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

func FuzzAPackIsReadOrRefused(f *testing.F) {
	pack, err := os.ReadFile("testdata/archive/0000000000000001/shard-0/000000000001.pack")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(pack, false)
	f.Add([]byte{7, 1, 2, 3, 4, 0, 0}, true)
	f.Fuzz(func(t *testing.T, pack []byte, asIndex bool) {
		if asIndex { // with a right checksum, which chance would never give it
			pack = append(appendSection(packHead(1), pack), make([]byte, 2*pageBytes)...)
		}
		r := newPackReader(bytes.NewReader(pack), 1, int64(len(pack)))
		_, err := r.head()
		var extents []found
		if err == nil {
			extents, err = r.extents(nil)
		}
		if err != nil && !errors.Is(err, errPack) {
			t.Fatal(err)
		}
		for _, x := range extents {
			if x.offset+x.indexBytes+x.blockBytes > int64(len(pack)) {
				t.Errorf("%+v lies outside the pack", x.extent)
			}
		}
	})
}

package erasure_test

import (
	"os"
	"testing"
	"time"

	"example.com/freezeframe/internal/server/erasure"
)

func TestAReceiptIsKeptForAsLongAsASnapshotCouldHoldWhatWasErased(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	now, receipts := time.Now(), erasure.Receipts(t.TempDir())
	for number, age := range []time.Duration{100 * day, 60 * day, 20 * day} {
		if err := receipts.Keep(&erasure.News{Erasures: []erasure.Erasure{{Number: uint64(number), At: now.Add(-age).UnixMilli()}}}); err != nil {
			t.Fatal(err)
		}
	}
	for i, retention := range []time.Duration{90 * day, 7 * day} {
		receipts.DropNeedless(now, retention)
		if files, err := os.ReadDir(string(receipts)); len(files) != 2-i {
			t.Errorf("a retention of %v leaves %v, %v", retention, files, err)
		}
	}
}

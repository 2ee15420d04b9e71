package tally

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Never is the wait of a miss, and the top of every histogram.
const Never = time.Hour

// Waits is a histogram of durations, good to 1%. The zero value is empty.
// Histograms add up exactly, so the percentiles of a merged run are those of all its waits.
type Waits struct{ micros *hdrhistogram.Histogram }

func (w *Waits) histogram() *hdrhistogram.Histogram {
	if w.micros == nil {
		w.micros = hdrhistogram.New(1, Never.Microseconds(), 2)
	}
	return w.micros
}

// Add records one wait.
func (w *Waits) Add(d time.Duration) {
	_ = w.histogram().RecordValue(min(max(d, 0), Never).Microseconds()) // in range, so it cannot fail
}

// Merge adds all of other's waits.
func (w *Waits) Merge(other Waits) {
	if other.micros != nil {
		w.histogram().Merge(other.micros)
	}
}

// atLeast counts the waits of so many ms or more.
func (w *Waits) atLeast(ms float64) (count int64) {
	for _, bar := range w.histogram().Distribution() {
		if float64(bar.To)/1000 >= ms {
			count += bar.Count
		}
	}
	return count
}

// MarshalText writes HdrHistogram's compressed form.
func (w Waits) MarshalText() ([]byte, error) {
	return w.histogram().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalText reads what MarshalText wrote.
func (w *Waits) UnmarshalText(text []byte) (err error) {
	w.micros, err = hdrhistogram.Decode(text)
	return err
}

// Spread is the figures of a histogram, in milliseconds.
type Spread struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Max   float64 `json:"max_ms"`
}

// Spread returns the histogram's figures.
func (w *Waits) Spread() Spread {
	h := w.micros
	if h == nil {
		return Spread{}
	}
	ms := func(micros int64) float64 { return float64(micros) / 1000 }
	return Spread{Count: h.TotalCount(), P50: ms(h.ValueAtPercentile(50)), P99: ms(h.ValueAtPercentile(99)), Max: ms(h.Max())}
}

func (s Spread) String() string {
	if s.Count == 0 {
		return "none"
	}
	return fmt.Sprintf("p50 %s, p99 %s, max %s, of %d", millis(s.P50), millis(s.P99), millis(s.Max), s.Count)
}

func millis(ms float64) string {
	if ms >= float64(Never.Milliseconds()) {
		return "a miss"
	}
	return fmt.Sprintf("%.1f ms", ms)
}

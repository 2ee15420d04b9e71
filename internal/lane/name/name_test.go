package name

import (
	"strings"
	"testing"
)

func TestParts(t *testing.T) {
	for typed, want := range map[string]string{
		"Anna  KOWALSKA":   "anna kowalska",
		"Zoe\u0308 Groß":   "zoe gross",
		"Łukasz Søby-Đặng": "lukasz soby dang",
		"İpek Işık":        "ipek isik",
		"O’Brien O'Neil":   "obrien oneil",
		"Σωκράτης":         "σωκρατησ",
		"ＡＮＮＡ 🎉":           "anna",
		"田中太郎":             "田 中 太 郎",
		"김민수":              "김 민 수",
		"प्रिया":           "प्रिया",
		"":                 "",
	} {
		if got := strings.Join(Parts(typed), " "); got != want {
			t.Errorf("Parts(%q) = %q, want %q", typed, got, want)
		}
	}
}

func TestNear(t *testing.T) {
	for pair, want := range map[string]bool{
		"ana anna": true, "hanna anna": true, "anan anna": true, "alex alexandra": true, "mueller muller": true,
		"kovalsky kowalska": true, "anna emma": false, "bo jo": false, "nowak kowalska": false,
	} {
		a, b, _ := strings.Cut(pair, " ")
		if Near(a, b) != want || Near(b, a) != want {
			t.Errorf("Near(%s) is not %v both ways", pair, want)
		}
	}
}

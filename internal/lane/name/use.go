package name

import (
	"hash/maphash"
	"strings"
	"unicode"
)

// Use is one name that has some part. It says enough of the name's other parts that a search can pass over
// ten thousand names with a common first name, and read only the few whose surname it may have typed.
type Use struct {
	Name Name
	// Shape is the same for two uses only if their names have as many parts, digits in the same ones, and this one in the same place.
	Shape uint32
	// others is a Bloom filter of the beginnings of the other parts.
	others Beginning
}

// Beginning stands for the first bytes of a part.
type Beginning uint64

// beginningBytes are the lengths that a Use knows of, longest first.
var beginningBytes = [...]int{4, 2, 1}

// mostShaped is the most parts that a Shape has room for. A longer name may have any beginning.
const mostShaped = 16

// BeginningOf returns that of a typed part.
func BeginningOf(typed string) Beginning {
	for _, length := range beginningBytes {
		if len(typed) >= length {
			hash := maphash.String(seed, typed[:length])
			return 1<<(hash%64) | 1<<(hash>>6%64)
		}
	}
	return 0
}

func useOf(name Name, parts []string, place int) Use {
	if len(parts) > mostShaped {
		return Use{Name: name, others: ^Beginning(0)}
	}
	use := Use{Name: name, Shape: uint32(len(parts)<<8|place) << mostShaped}
	for i, part := range parts {
		if strings.ContainsFunc(part, unicode.IsDigit) {
			use.Shape |= 1 << i
		}
		for _, length := range beginningBytes {
			if i != place {
				use.others |= BeginningOf(part[:min(len(part), length)])
			}
		}
	}
	return use
}

// MayHave is true if another part of the name has one of some beginnings, and as a rule false if not.
func (u *Use) MayHave(beginnings []Beginning) bool {
	for _, b := range beginnings {
		if u.others&b == b {
			return true
		}
	}
	return false
}

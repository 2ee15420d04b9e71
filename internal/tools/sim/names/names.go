// Package names makes up people's names.
package names

import (
	"strings"

	"example.com/freezeframe/internal/tools/sim/dice"
)

// Anna is not among the first names, so that the demo decides how many there are.
var (
	first = strings.Fields(`Aiko Amara Bruno Carmen Chen Dara Elif Emeka Farah Goran Hana Igor Imani Jonas Kavya Lars
		Leila Luis Mateo Mira Nadia Noor Olga Omar Priya Quentin Rosa Sanjay Søren Tariq Uma Viktor Wanjiru Xavier Yuki Zoë`)
	last = strings.Fields(`Abara Andersen Bianchi Costa Dahl Dubois Eze Fischer García Haddad Ito Jansen Kim Kowalska Larsen
		Mensah Müller Nguyen Novak Okafor Patel Petrov Quinn Rossi Sato Silva Tanaka Umar Varga Weber Yilmaz Zhang`)
)

// Nth returns the nth name in an order that the key shuffles. The first thousand all differ.
func Nth(key dice.Key, n int) string {
	const stride = 245 // shares no factor with the number of names
	i := (int(key.Between(0, 1<<20)) + n*stride) % (len(first) * len(last))
	return first[i%len(first)] + " " + last[i/len(first)]
}

//go:build !race

package bubble

const detectingRaces = false

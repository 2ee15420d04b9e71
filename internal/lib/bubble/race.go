//go:build race

package bubble

const detectingRaces = true

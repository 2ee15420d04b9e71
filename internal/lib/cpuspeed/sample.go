package cpuspeed

import "time"

// sample is what befell the process in a few seconds.
type sample struct {
	// stopped is the part of elapsed in which it overslept, and was not at work either.
	elapsed, stopped time.Duration
	// ran and waited add up its threads' time on a core, and in line for one.
	ran, waited time.Duration
	// These divide up the time of the cores that it may use. The host has stolen some from a virtual machine, and busy includes ran.
	busy, stolen, idle time.Duration
}

// counters are the kernel's sums since its start. They are empty where it keeps none.
type counters struct {
	threads            map[int]thread
	busy, stolen, idle time.Duration
}

type thread struct{ ran, waited time.Duration }

// addNap takes how long a nap lasted, and the CPU time that the process used meanwhile. A nap also ends late behind the process's own work.
func (s *sample) addNap(took, used time.Duration, cores int) {
	s.elapsed += took
	s.stopped += max(0, took-max(nap+napSlack, used/time.Duration(cores)))
}

func (s *sample) addKernels(before, after counters) {
	for id, now := range after.threads {
		if was, known := before.threads[id]; known {
			s.ran, s.waited = s.ran+now.ran-was.ran, s.waited+now.waited-was.waited
		}
	}
	s.busy, s.stolen, s.idle = after.busy-before.busy, after.stolen-before.stolen, after.idle-before.idle
}

func (s *sample) speed() float64 {
	awake := share(s.elapsed-s.stopped, s.stopped)
	served := share(s.ran, s.waited) * share(s.busy, s.stolen)
	// Its threads also wait for each other. So others are blamed for no more than they have taken.
	leftByOthers := share(s.ran+s.idle, s.busy-s.ran+s.stolen)
	return awake * max(served, leftByOthers)
}

// share is what part is of the sum. It is 1 if either is unknown, as when the kernel does not count it or the cores have changed.
func share(part, rest time.Duration) float64 {
	if part <= 0 || rest <= 0 {
		return 1
	}
	return float64(part) / float64(part+rest)
}

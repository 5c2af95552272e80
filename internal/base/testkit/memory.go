package testkit

import "runtime"

// BytesPerRun returns how many bytes a function takes from the heap on average, after a first call.
// The count is the whole process's, so the test must not be parallel.
func BytesPerRun(runs int, f func()) int {
	var before, after runtime.MemStats
	f()
	runtime.ReadMemStats(&before)
	for range runs {
		f()
	}
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc-before.TotalAlloc) / runs
}

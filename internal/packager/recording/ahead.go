package recording

import "iter"

// readAhead is how many segments an export prepares at once. That fills a few cores, and hides the round trips to an object store.
const readAhead = 16

// ahead yields prepare(0) to prepare(count-1) in order, while it runs the next ones on other goroutines. None of those outlives it.
func ahead(count int, prepare func(i int) ([]byte, error)) iter.Seq2[[]byte, error] {
	type result struct {
		data []byte
		err  error
	}
	return func(yield func([]byte, error) bool) {
		var pending []chan result
		defer func() {
			for _, done := range pending {
				<-done
			}
		}()
		for next := 0; next < count || len(pending) > 0; {
			for ; next < count && len(pending) < readAhead; next++ {
				done := make(chan result, 1)
				pending = append(pending, done)
				go func(i int) {
					data, err := prepare(i)
					done <- result{data, err}
				}(next)
			}
			first := <-pending[0]
			if pending = pending[1:]; !yield(first.data, first.err) {
				return
			}
		}
	}
}

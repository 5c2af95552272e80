package message

// The most items of one kind in a message.
const (
	// MaxBatch sessions of the largest kind fit in one call.
	MaxBatch = 64
	// MaxLeases of the largest kind do too.
	MaxLeases = 2 * MaxBatch
	// MaxNews short reports on sessions do too.
	MaxNews = 1024
)

// Take removes and returns the first n items of a queue, or all if there are fewer.
func Take[T any](queue *[]T, n int) (first []T) {
	if len(*queue) <= n {
		first, *queue = *queue, nil
	} else {
		first, *queue = (*queue)[:n:n], (*queue)[n:]
	}
	return first
}

package rpc

import (
	"context"
	"fmt"
	"sync"
	"testing"
)

// A door calls its own node while the rest of it still registers methods. Go ends a process that it catches at that with a plain map.
func TestMethodsAreRegisteredWhileOthersAreCalled(t *testing.T) {
	e := addresses{}.start(t, "a", ours)
	ctx, registered := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	callers.Go(func() {
		for ctx.Err() == nil {
			if got, err := double.Call(t.Context(), e, "a", 21); got != 42 || err != nil {
				t.Errorf("got %d, %v", got, err)
			}
		}
	})
	for i := range 5000 {
		Method[int, int](fmt.Sprint("method", i)).Handle(e, func(_ context.Context, n int) (int, error) { return n, nil })
	}
	registered()
	callers.Wait()
}

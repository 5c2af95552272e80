package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"

	"spillway.example/spillway/client"
)

// Write a stream's pictures to standard output, where "ffplay -f h264 -" can show them.
func ExampleWatch() {
	ctx := context.Background()
	viewer, err := client.Watch(ctx, "http://127.0.0.1:8080/whep/cup/game", client.WatchOptions{
		Token: os.Getenv("VIEW_TOKEN"),
		Mute:  true,
	})
	if refusal, ok := errors.AsType[*client.RefusedError](err); ok {
		fmt.Fprintln(os.Stderr, "refused:", refusal.Reason)
		return
	} else if err != nil {
		fmt.Fprintln(os.Stderr, err)
		return
	}
	defer viewer.Close()
	for {
		frame, err := viewer.Next(ctx)
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			return
		}
		_, _ = os.Stdout.Write(frame.Data)
	}
}

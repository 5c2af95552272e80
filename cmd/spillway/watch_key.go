package main

import (
	"fmt"

	"spillway.example/spillway/internal/control/secret"
)

type watchKeyCommand struct{ secretFlag }

func (c *watchKeyCommand) Run() error {
	ring, err := c.ring()
	if err != nil {
		return err
	}
	_, err = fmt.Printf("%x\n", ring.Keys(secret.WatchTokens)[0])
	return err
}

package main

import (
	"fmt"

	"spillway.example/spillway/internal/ops/webhook"
)

type webhookKeyCommand struct{ secretFlag }

func (c *webhookKeyCommand) Run() error {
	ring, err := c.ring()
	if err != nil {
		return err
	}
	_, err = fmt.Println(webhook.Key(ring))
	return err
}

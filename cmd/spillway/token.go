package main

import (
	"errors"
	"fmt"
	"time"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

type tokenCommand struct {
	Action    token.Action  `default:"watch" enum:"publish,watch,admin,read,metrics" help:"One of publish, watch, admin, read and metrics."`
	Holder    string        `placeholder:"NAME" help:"Whom it is for: shown beside a sender, and the name to revoke."`
	Broadcast string        `help:"The broadcast that it is for, or '*' for any. An admin, read or metrics token has none."`
	Stream    string        `help:"The one stream that it is for (default: all of the broadcast's)."`
	TTL       time.Duration `default:"12h" help:"How long it is good for."`
	secretFlag
}

func (c *tokenCommand) Run() error {
	ring, err := c.ring()
	if err != nil {
		return err
	}
	scope, err := c.scope()
	if err != nil {
		return err
	}
	if c.TTL < time.Second {
		return errors.New("--ttl must be a second or more")
	}
	if err := token.CheckName(c.Holder); err != nil && c.Holder != "" {
		return fmt.Errorf("--holder: %s", signal.AsRefusal(err).Detail)
	}
	signed, err := token.SignFor(ring, c.Holder, scope, time.Now().Add(c.TTL))
	if err != nil {
		return err
	}
	_, err = fmt.Println(signed)
	return err
}

func (c *tokenCommand) scope() (token.Scope, error) {
	scope := token.Scope{Action: c.Action, Broadcast: c.Broadcast, Stream: c.Stream}
	switch fleetWide := c.Action != token.Watch && c.Action != token.Publish; {
	case fleetWide && c.Stream != "":
		return scope, errors.New("an admin, read or metrics token cannot be limited to a --stream")
	case fleetWide:
		scope.Broadcast = token.AnyBroadcast
	case c.Broadcast == "":
		return scope, errors.New("name the token's broadcast with --broadcast, or pass --broadcast '*' for any")
	}
	var err error
	if scope.Broadcast != token.AnyBroadcast {
		err = signal.CheckName("broadcast", scope.Broadcast)
	}
	if err == nil && scope.Stream != "" {
		err = signal.CheckName("stream", scope.Stream)
	}
	return scope, err
}

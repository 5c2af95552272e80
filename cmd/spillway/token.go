package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
)

type tokenCommand struct {
	Action    token.Action  `default:"watch" enum:"publish,watch,admin,read,metrics" help:"One of publish, watch, admin, read and metrics."`
	Holder    string        `placeholder:"NAME" help:"Whom it is for: shown beside a sender, and the name to revoke."`
	Broadcast string        `help:"The broadcast that it is for, or '*' for any. An admin, read or metrics token has none."`
	Stream    string        `help:"The one stream that it is for (default: all of the broadcast's)."`
	TTL       time.Duration `default:"12h" help:"How long it is good for."`
	Until     time.Time     `placeholder:"TIME" help:"When its viewers' sessions end, such as 2030-06-01T21:00:00Z."`
	Streams   []string      `placeholder:"NAME" help:"The streams that it may watch (default: all of the broadcast's)."`
	MaxLayer  *float64      `placeholder:"N" help:"The highest layer that its viewers get, where 0 is the lowest."`
	Screens   *float64      `placeholder:"N" help:"On how many screens its holder may watch at once. The newest go on."`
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
	if c.Screens != nil && c.Holder == "" {
		return errors.New("--screens needs --holder, which names the account")
	}
	limits := token.Limits{Streams: c.Streams, MaxLayer: c.MaxLayer, Screens: c.Screens}
	if !c.Until.IsZero() {
		if limits.Until = jwt.NewNumericDate(c.Until); !c.Until.After(time.Now()) {
			return errors.New("--until has passed")
		}
	}
	signed, err := token.SignWithin(ring, c.Holder, scope, limits, time.Now().Add(c.TTL))
	if err != nil {
		return errors.New(signal.AsRefusal(err).Detail)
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

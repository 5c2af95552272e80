package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"spillway.example/spillway/internal/secret"
	"spillway.example/spillway/internal/signal"
	"spillway.example/spillway/internal/token"
)

// secretVariable has no flag, because anyone on the machine can read a process's arguments.
const secretVariable = "SPILLWAY_SECRET"

type secretFlag struct {
	SecretFile string `placeholder:"FILE" help:"Holds the cluster secret; or set SPILLWAY_SECRET to the secret itself."`
}

func (f secretFlag) ring() (*secret.Ring, error) {
	if f.SecretFile != "" {
		return secret.Load(f.SecretFile)
	}
	text := os.Getenv(secretVariable)
	if text == "" {
		return nil, errors.New("a cluster secret is needed: make one with `spillway secret > cluster.key` and pass --secret-file cluster.key, or set " + secretVariable)
	}
	ring, err := secret.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", secretVariable, err)
	}
	return ring, nil
}

type secretCommand struct{}

func (secretCommand) Run() error {
	_, err := fmt.Println(secret.Generate())
	return err
}

type tokenCommand struct {
	Action    token.Action  `default:"watch" enum:"publish,watch,admin" help:"One of publish, watch and admin."`
	Broadcast string        `help:"The broadcast that it is for, or '*' for any. An admin token has none."`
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
	signed, err := token.Sign(ring, scope, time.Now().Add(c.TTL))
	if err != nil {
		return err
	}
	_, err = fmt.Println(signed)
	return err
}

func (c *tokenCommand) scope() (token.Scope, error) {
	switch {
	case c.Action == token.Admin, c.Broadcast == token.AnyBroadcast:
		return token.Scope{Action: c.Action, Broadcast: token.AnyBroadcast}, nil
	case c.Broadcast == "":
		return token.Scope{}, errors.New("name the token's broadcast with --broadcast, or pass --broadcast '*' for any")
	}
	return token.Scope{Action: c.Action, Broadcast: c.Broadcast}, signal.CheckName("broadcast", c.Broadcast)
}

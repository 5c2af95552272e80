package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/ops/status"
)

type revokeCommand struct {
	Who         []string       `arg:"" optional:"" help:"Holders' names, tokens, links that hold a token, or tokens' fingerprints as status shows them."`
	RevokedFile string         `placeholder:"FILE" help:"Add to this file of revocations that the nodes read, and do not use the admin API."`
	Note        string         `placeholder:"TEXT" help:"Why, to be kept beside each entry."`
	For         *time.Duration `xor:"verb" placeholder:"DURATION" help:"End the revocation after this long, such as 720h, and then drop it from the list. Let it outlast the holders' tokens by 6 hours."`
	Undo        bool           `xor:"verb" help:"Let those back in who were revoked through the admin API."`
	List        bool           `xor:"verb" help:"List those who are revoked through the admin API."`
	adminFlags
}

func (c *revokeCommand) Run(ctx context.Context, log *slog.Logger) error {
	revocations, err := token.ParseRevocations(c.Who)
	switch {
	case err != nil:
		return fmt.Errorf("nothing was revoked: %w", err)
	case c.List == (len(revocations) > 0):
		return errors.New("give either whom to revoke, or --list")
	case c.For != nil && (*c.For < time.Minute || c.For.Seconds() > math.MaxUint32):
		return errors.New("--for must be from a minute to 136 years")
	case c.RevokedFile != "" && c.For != nil:
		return errors.New("--for is for the admin API; a line of a --revoked-file holds until it is removed")
	case c.RevokedFile != "" && (c.Undo || c.List):
		return errors.New("--undo and --list are for the admin API; read or edit a --revoked-file itself")
	case c.RevokedFile != "":
		return c.addToFile(revocations, log)
	case !c.List:
		return c.changeFleet(ctx)
	}
	all, err := c.client().Revocations(ctx)
	if err != nil {
		return err
	}
	return all.WriteTable(os.Stdout)
}

func (c *revokeCommand) changeFleet(ctx context.Context) error {
	request := status.RevocationRequest{Holders: c.Who, Note: c.Note, Undo: c.Undo}
	if c.For != nil {
		request.Seconds = uint32(c.For.Seconds())
	}
	confirmed, err := c.client().Revoke(ctx, request)
	if err != nil {
		return fmt.Errorf("not confirmed: %w", err)
	}
	verb := "Revoked"
	if c.Undo {
		verb = "Let back in:"
	}
	var stillOut []error
	for _, holder := range confirmed.Holders {
		if nodes := confirmed.InFiles[holder]; len(nodes) > 0 {
			stillOut = append(stillOut, fmt.Errorf("%s is no longer revoked through the admin API, but is still shut out: remove it from the --revoked-file of %s", holder, strings.Join(nodes, ", ")))
		} else {
			fmt.Println(verb, holder)
		}
	}
	if len(confirmed.Unreached) > 0 {
		_, err = fmt.Printf("Confirmed. These nodes did not answer, and obey once they reach a voter: %s.\n", strings.Join(confirmed.Unreached, ", "))
	} else if len(stillOut) == 0 {
		_, err = fmt.Println("Confirmed, and in force at every node.")
	}
	return errors.Join(append(stillOut, err)...)
}

func (c *revokeCommand) addToFile(revocations []token.Revocation, log *slog.Logger) error {
	done, err := token.Revoke(c.RevokedFile, c.Note, revocations...)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("nothing was revoked: there is no file %q; name the --revoked-file that the nodes were started with", c.RevokedFile)
	} else if err != nil {
		return fmt.Errorf("nothing was revoked: %s: %w", c.RevokedFile, err)
	}
	for _, revocation := range done.Added {
		fmt.Println("Revoked", revocation.Text)
	}
	for _, revocation := range done.Present {
		fmt.Println("Already revoked:", revocation.Text)
	}
	if done.Problem != nil {
		log.Warn("the file has a bad line; running nodes obey the others, but no node starts on it", "error", done.Problem)
	}
	_, err = fmt.Printf("Nodes that read %s obey it within 2 s. Copy it to any that have their own.\n", c.RevokedFile)
	return err
}

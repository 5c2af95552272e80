package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"spillway.example/spillway/internal/control/token"
)

type revokeCommand struct {
	Who         []string `arg:"" help:"Holders' names, tokens, links that hold a token, or tokens' fingerprints as status shows them."`
	RevokedFile string   `required:"" placeholder:"FILE" help:"The file of revocations that the nodes read."`
	Note        string   `placeholder:"TEXT" help:"Why, to be kept beside each entry."`
}

func (c *revokeCommand) Run(log *slog.Logger) error {
	revocations := make([]token.Revocation, len(c.Who))
	for i, who := range c.Who {
		var err error
		if revocations[i], err = token.ParseRevocation(who); err != nil {
			return fmt.Errorf("nothing was revoked: entry %d: %w", i+1, err) // it is not quoted, since it may hold a token
		}
	}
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

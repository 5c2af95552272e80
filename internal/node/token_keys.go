package node

import (
	"fmt"
	"time"

	"spillway.example/spillway/internal/control/jwks"
	"spillway.example/spillway/internal/control/token"
)

func (n *Node) openTokenKeys() (err error) {
	if n.plan.TokenKeys == "" {
		return nil
	}
	if n.tokenKeys, err = jwks.Open(n.plan.TokenKeys, n.plan.statePath("token-keys.json")); err != nil {
		return fmt.Errorf("--token-keys: %w", err)
	}
	return nil
}

func (n *Node) issuer() token.Issuer {
	issuer := token.Issuer{Name: n.plan.TokenIssuer, Audience: n.plan.TokenAudience}
	if n.tokenKeys != nil {
		issuer.Keys = n.tokenKeys
	}
	return issuer
}

// keyRetiredWithin reports whether a secret or a site's key has been removed so lately, which may have voided a viewer's token.
func (n *Node) keyRetiredWithin(d time.Duration) bool {
	return n.ring.RetiredWithin(d) || n.tokenKeys != nil && n.tokenKeys.RetiredWithin(d)
}

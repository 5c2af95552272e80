package node

import (
	"fmt"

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

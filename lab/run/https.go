package run

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"strings"
	"time"

	"spillway.example/spillway/lab/scenario"
)

func newKey(withRSA bool) (crypto.Signer, error) {
	if withRSA {
		return rsa.GenerateKey(rand.Reader, 2048)
	}
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// secureDoors puts the front doors of a role's planned nodes on HTTPS, under a certificate made for this run.
func (f *fleet) secureDoors(role scenario.Role, lifetime time.Duration, withRSA bool) error {
	key, err := newKey(withRSA)
	if err != nil {
		return err
	}
	template := &x509.Certificate{NotAfter: time.Now().Add(lifetime), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	both := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
	both = append(both, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})...)
	f.roots = x509.NewCertPool()
	f.roots.AppendCertsFromPEM(both)

	f.keyFile = f.SecretFile + ".pem"
	for _, n := range f.Role(string(role)) {
		n.HTTP = strings.Replace(n.HTTP, "http:", "https:", 1)
		n.Argv = append(n.Argv, "--tls-cert", f.keyFile, "--tls-key", f.keyFile)
	}
	return os.WriteFile(f.keyFile, both, 0o600)
}

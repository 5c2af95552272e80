package node

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"spillway.example/spillway/internal/control/acme"
	"spillway.example/spillway/internal/control/fleet"
	"spillway.example/spillway/internal/control/frontdoor"
	"spillway.example/spillway/internal/control/signal"
	"spillway.example/spillway/internal/control/token"
	"spillway.example/spillway/internal/edge"
)

// Config describes a node. Its tags are for the kong flag parser.
type Config struct {
	Role     []string `default:"origin,edge" enum:"origin,relay,edge,packager,door" help:"One or more of origin, relay, edge and packager; or door, for a front door that carries no media."`
	Name     string   `help:"Unique in the fleet (default: the host name)."`
	Zone     string   `help:"Viewers and edges stay within their zone while it has room."`
	ZoneOnly bool     `help:"Have this front door seat viewers only in its zone, and refuse them when that has no room. An edge also keeps its backups there."`
	Join     []string `placeholder:"HOST:PORT" help:"Gossip addresses of other nodes; any one that answers is enough."`
	Voters   []string `placeholder:"HOST:PORT" help:"Gossip addresses of three or five nodes, the same at every node. They keep revocations, so a node that starts needs them, and a majority permits keyframe requests to senders with a priority (default: --join, or else this node alone)."`

	HTTP            string   `default:":8080" help:"The front door: WHIP, WHEP and the pages."`
	NoDoor          bool     `help:"Open no front door, so that no crowd's requests take this node's network path. Other nodes' doors send it its clients."`
	Admin           string   `default:"127.0.0.1:8081" help:"Health, metrics, the API and the fleet page. Off loopback all but health need an admin, read or metrics token."`
	AdminCert       string   `placeholder:"FILE" help:"Serve --admin by HTTPS, with this PEM chain. It is read again when it changes."`
	AdminKey        string   `placeholder:"FILE" help:"That certificate's key."`
	Media           string   `default:":5004" help:"Senders' and viewers' media, UDP and TCP."`
	Gossip          string   `default:":7946" help:"Membership, UDP and TCP."`
	Link            string   `default:":7947" help:"Media between nodes (UDP) and their calls (TCP)."`
	Announce        []string `placeholder:"IP" help:"Where clients send media, such as the outside address of a NAT (default: this machine's addresses)."`
	Advertise       string   `placeholder:"IP" help:"Where other nodes reach this one (default: the address that leads to --join)."`
	GossipAdvertise string   `placeholder:"IP:PORT" help:"Where other nodes reach --gossip, if its port is mapped."`
	URL             string   `help:"This front door as clients reach it, for others to name as an alternative (default: from --http and --announce)."`

	Seats         int      `help:"The most newcomers that an edge admits. Viewers who fail over may fill a quarter more, and up to three times as many on lower layers (default: by cores)."`
	WhenFull      string   `default:"refuse" enum:"lower,refuse" placeholder:"lower|refuse" help:"Whether a full edge lowers its viewers' layers to admit newcomers, or refuses those. It always lowers them for viewers who fail over."`
	ReserveEdges  int      `placeholder:"N" help:"Refuse newcomers early enough to keep room for the viewers of the N largest edges, of the zone and of the fleet. Give every edge the same."`
	MaxMbit       int      `name:"max-mbit" help:"The speed of an edge's link, in Mbit/s. The edge fills 93% of it, or less if keyframes would wait over 150 ms, and then lowers layers or refuses."`
	MaxPackets    int      `help:"The packets a second that an edge's link carries, both ways together. The edge fills 82% of them, or 78% if it has a front door."`
	Shards        int      `help:"Goroutines that carry media (default: one per core)."`
	NoMigration   bool     `help:"Give this edge's sessions no backup edges, and back up no others. Viewers must then ask again when their edge fails or drains."`
	BothRelays    bool     `help:"Feed this edge from two relays at once, so that a slow or dead one delays nothing. It doubles what the relays send to it."`
	Unsegmented   bool     `help:"Send to viewers packet by packet, at several times the CPU cost: for a network card that mishandles segmented sends."`
	XDP           string   `name:"xdp" placeholder:"DEVICE" help:"Send an edge's media through zero-copy AF_XDP rings of this network card, past the kernel and its firewall."` // On a stand-in it costs no more than a card with UDP segmentation, which is under half of what one without does. It is off since no real card has been tried. Turn it on where such a card's cores run out before its link does (journal/zero-copy-ring.md).
	Public        bool     `help:"Let anyone watch at this front door, without a token."`
	RevokedFile   string   `placeholder:"FILE" help:"Lists holders and tokens to shut out, one a line. It is read again every second."`
	TokenKeys     string   `placeholder:"FILE|URL" help:"Also accept watch tokens that are signed with RS256, ES256 or EdDSA by the keys of this JWKS."`
	TokenAudience string   `placeholder:"TEXT" help:"What the claim aud of another site's watch token must name."`
	TokenIssuer   string   `placeholder:"TEXT" help:"What the claim iss of another site's watch token must be."`
	TLSCert       string   `name:"tls-cert" placeholder:"FILE" and:"tls" help:"Serve HTTPS with this PEM chain. It is read again when it changes."`
	TLSKey        string   `name:"tls-key" placeholder:"FILE" and:"tls" help:"The certificate's key."`
	ACME          string   `name:"acme" placeholder:"DOMAIN" help:"Serve HTTPS with a certificate for this name that the door gets and renews itself, and agree to its authority's terms. The name's port 443 must lead to this door alone."`
	ACMEDirectory string   `name:"acme-directory" placeholder:"URL" default:"https://acme-v02.api.letsencrypt.org/directory" help:"That authority."`
	TURN          []string `placeholder:"turn:USER:PASSWORD@HOST:PORT" help:"TURN or STUN servers to tell clients of, in place of the relay that a door with HTTPS has."`
	TURNSecret    string   `name:"turn-secret" help:"The TURN servers' shared secret. Clients then get passwords that expire, for each server that has none in --turn."`

	StateDir   string `placeholder:"DIR" help:"Keep revocations, timed messages and unsent webhooks in this directory. Each node needs its own (default: one under ~/.config/spillway/nodes)."`
	Webhook    string `placeholder:"URL" help:"Have an origin POST here when a stream starts, ends or is taken over. Give every origin the same."`
	SessionLog string `placeholder:"FILE" help:"Have an edge append one JSON line for each viewer's session that ends. Give - for standard output."`

	HLSURL     string        `name:"hls-url" placeholder:"URL" help:"Where players get this packager's HLS, such as a CDN in front of it (default: its front door)."`
	Record     string        `placeholder:"DIR|URL" help:"Have a packager keep every stream's segments in this directory, or in s3://BUCKET/PREFIX."`
	RecordFor  time.Duration `placeholder:"DURATION" help:"Delete what was recorded this long ago, such as 72h (default: keep all)."`
	RecordOnly []string      `placeholder:"BROADCAST" help:"Record only these broadcasts, in whose names * stands for anything. A fleet with many streams then need not send them all to the packager."`
	FFmpeg     string        `name:"ffmpeg" default:"ffmpeg" placeholder:"PATH" help:"The program with which a packager makes AAC audio for older devices. Give an empty path for no AAC."`

	Via         map[string]string `placeholder:"NAME=HOST:PORT" mapsep:"," help:"For rehearsals: dial that parent's link through another address."`
	CallVia     map[string]string `placeholder:"NAME=HOST:PORT" mapsep:"," help:"For rehearsals: call that node through another address."`
	ClockOffset time.Duration     `help:"For rehearsals: shift the wall clock that orders publications."`
}

// maxShards is far above any machine's cores; each shard holds a socket and its buffers.
const maxShards = 1024

// plan is a Config that has been checked, with its defaults worked out.
type plan struct {
	Config
	addresses
	roles       []fleet.Role
	certificate *frontdoor.Certificate // nil without HTTPS
	acme        *acme.Certificate      // in place of that
	revocations *token.Revocations     // nil without a file
	iceServers  []frontdoor.ICEServer
	givenName   string // empty if the node has its host's
	stateHome   string // what holds the state directory, if that is a default one

	adminCertificate *frontdoor.Certificate // nil if the admin listener speaks plain HTTP
}

func (c Config) plan() (*plan, error) {
	p := &plan{Config: c}
	for _, step := range []func() error{p.identify, p.checkSizes, p.readAddresses, p.readACME, p.readDoor, p.readAdminCertificate, p.checkPackager, p.checkWebhook, p.readRevocations} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return p, nil
}

func (p *plan) has(role fleet.Role) bool { return slices.Contains(p.roles, role) }

// statesPath reports whether the operator has said what the edge's path carries.
func (p *plan) statesPath() bool { return p.MaxMbit > 0 || p.MaxPackets > 0 }

func (p *plan) lowersWhenFull() bool { return p.WhenFull == "lower" }

// seatBitrate returns the least that one of an edge's seats stands for. The operator's own stand for what the viewers ask for.
func (p *plan) seatBitrate() int {
	if p.Seats > 0 {
		return 0
	}
	return edge.DefaultSeatBitrate
}

func (p *plan) identify() error {
	for _, role := range []fleet.Role{fleet.Origin, fleet.Relay, fleet.Edge, fleet.Packager, fleet.Door} {
		// An origin already does all that a relay beside it would.
		if slices.Contains(p.Role, string(role)) && (role != fleet.Relay || !p.has(fleet.Origin)) {
			p.roles = append(p.roles, role)
		}
	}
	if len(p.roles) == 0 {
		return errors.New("--role: give one or more of origin, relay, edge, packager and door")
	}
	if p.NoDoor && p.has(fleet.Door) {
		return errors.New("--no-door cannot go with --role door")
	}
	host, _ := os.Hostname() // without one, the check below asks for a name
	p.givenName, p.Name = p.Name, cmp.Or(p.Name, host)
	if err := signal.CheckName("node", p.Name); err != nil {
		return fmt.Errorf("--name: %s", signal.AsRefusal(err).Detail)
	}
	if err := signal.CheckName("zone", p.Zone); err != nil && p.Zone != "" {
		return fmt.Errorf("--zone: %s", signal.AsRefusal(err).Detail)
	}
	if p.ZoneOnly && p.Zone == "" {
		return errors.New("--zone-only needs --zone")
	}
	return nil
}

func (p *plan) checkSizes() error {
	if p.Seats < 0 || p.MaxMbit < 0 || p.MaxPackets < 0 {
		return errors.New("--seats, --max-packets and --max-mbit cannot be negative")
	}
	if p.ReserveEdges < 0 {
		return errors.New("--reserve-edges cannot be negative")
	}
	if p.Shards < 0 || p.Shards > maxShards {
		return fmt.Errorf("--shards must be from 1 to %d", maxShards)
	}
	return nil
}

func (p *plan) readRevocations() (err error) {
	if p.RevokedFile == "" {
		return nil
	}
	if p.revocations, err = token.LoadRevocations(p.RevokedFile); err != nil {
		return fmt.Errorf("--revoked-file: %w; a node does not start in doubt of who is revoked, and an empty file revokes nobody", err)
	}
	return nil
}

func (p *plan) readDoor() (err error) {
	for _, text := range p.TURN {
		server, err := frontdoor.ParseICEServer(text, p.TURNSecret)
		if err != nil {
			return fmt.Errorf("--turn: %w", err)
		}
		p.iceServers = append(p.iceServers, server)
	}
	if (p.TLSCert == "") != (p.TLSKey == "") {
		return errors.New("--tls-cert and --tls-key need each other, and one is empty")
	}
	if p.TLSCert != "" {
		if p.certificate, err = frontdoor.LoadCertificate(p.TLSCert, p.TLSKey); err != nil {
			return err
		}
	}
	p.URL, err = baseURL("--url", p.URL)
	return err
}

// baseURL checks a flag's URL, unless it is empty, and returns it without a final slash.
func baseURL(flag, text string) (string, error) {
	base, err := url.Parse(text)
	if text != "" && (err != nil || base.Scheme != "http" && base.Scheme != "https" || base.Host == "" || strings.ContainsAny(text, "<>?#@")) {
		return "", fmt.Errorf("%s: %q is not like https://edge1.example.com", flag, text)
	}
	return strings.TrimSuffix(base.String(), "/"), nil
}

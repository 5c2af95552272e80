package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pion/dtls/v3"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/srtp/v3"

	"spillway.example/spillway/internal/rtc/gcm"
)

// Profile is an SRTP cipher.
type Profile = dtls.SRTPProtectionProfile

// The ciphers. GCM costs a sixth of what CM does; some encoders have only CM.
const (
	AESGCM Profile = dtls.SRTP_AEAD_AES_128_GCM
	AESCM  Profile = dtls.SRTP_AES128_CM_HMAC_SHA1_80
)

const (
	// maxSources bounds the replay state that one peer can make us keep.
	maxSources                    = 48
	rtpSSRCOffset, rtcpSSRCOffset = 8, 4
	// rtcpIndexSize is what SRTCP adds to a packet besides the tag.
	rtcpIndexSize = 4
	// maxLaps is how often a source's sequence numbers can have wrapped unseen: 50 Mbit/s of small packets for the consentLimit.
	maxLaps = 8
	lap     = 1 << 16
)

var (
	errTooManySources = errors.New("too many SSRCs")
	errNotAuthentic   = errors.New("the packet is not authentic")
	errReplayed       = errors.New("the packet has come before")
	errTooLarge       = errors.New("the packet is too large")
	errMalformed      = errors.New("malformed packet")
)

// Keys protect one session's packets, both ways and in place. They belong to one goroutine.
type Keys struct {
	profile   Profile
	inherited bool // another edge has used them, so Pion cannot count the indexes by itself
	overhead  int
	out, in   *srtp.Context
	sources   []uint32

	// Feedback touches only the fields above.
	trains  gcm.Key    // seals what a Conn sends, if the profile is GCM
	header  rtp.Header // reused, so that sealing allocates nothing
	streams []inbound  // those of the sources that have sent RTP

	remoteKey, localKey   [16]byte // the master keys and salts, likewise, for an Opener
	remoteSalt, localSalt [12]byte
}

// inbound is the state of a source of RTP.
type inbound struct {
	ssrc    uint32
	astray  bool // its latest packet did not open
	replays replayRing
}

// NewKeys derives one side's keys from a finished handshake.
func NewKeys(state srtp.KeyingMaterialExporter, profile Profile, client bool) (*Keys, error) {
	config := srtp.Config{Profile: srtp.ProtectionProfile(profile)}
	if err := config.ExtractSessionKeysFromDTLS(state, client); err != nil {
		return nil, err
	}
	master := config.Keys
	out, outErr := srtp.CreateContext(master.LocalMasterKey, master.LocalMasterSalt, config.Profile)
	in, inErr := srtp.CreateContext(master.RemoteMasterKey, master.RemoteMasterSalt, config.Profile, srtp.SRTCPReplayDetectorFactory(newReplayRing))
	tag, tagErr := config.Profile.AuthTagRTPLen()
	aeadTag, aeadErr := config.Profile.AEADAuthTagLen()
	if err := errors.Join(outErr, inErr, tagErr, aeadErr); err != nil {
		return nil, err
	}
	keys := &Keys{out: out, in: in, profile: profile, overhead: tag + aeadTag}
	if profile == AESGCM {
		keys.localKey, keys.localSalt = [16]byte(master.LocalMasterKey), [12]byte(master.LocalMasterSalt)
		keys.trains.Init(keys.localKey, keys.localSalt)
		keys.remoteKey, keys.remoteSalt = [16]byte(master.RemoteMasterKey), [12]byte(master.RemoteMasterSalt)
	}
	return keys, nil
}

// Overhead returns the bytes that sealing adds to an RTP packet.
func (k *Keys) Overhead() int { return k.overhead }

// RTCPOverhead returns the bytes that sealing adds to an RTCP packet.
func (k *Keys) RTCPOverhead() int { return k.overhead + rtcpIndexSize }

// SealRTP encrypts a packet: in place, if it has Overhead bytes of spare capacity.
// Two packets with one SSRC and sequence number must be equal byte for byte, or they give the key away.
func (k *Keys) SealRTP(packet []byte) ([]byte, error) {
	return k.out.EncryptRTP(packet, packet, &k.header)
}

// sealTrain fills dst with the packets, encrypted. It needs gcm.Slack bytes of spare capacity.
func (k *Keys) sealTrain(dst []byte, packets []gcm.Packet) error {
	if packets[0].Size() > gcm.MaxSize { // none in a train is larger than the first
		return errTooLarge
	}
	if k.profile == AESGCM {
		k.trains.Seal(dst[:len(dst)+gcm.Slack], packets)
		return nil
	}
	for i := range packets {
		if k.inherited {
			ssrc, index := packets[i].Nonce.Packet()
			k.out.SetROC(ssrc, uint32(index/lap))
		}
		sealed, err := k.SealRTP(packets[i].AppendPlain(dst[:0]))
		if err != nil {
			return err
		}
		dst = dst[len(sealed):]
	}
	return nil
}

// SealRTCP encrypts a compound packet: in place, if it has RTCPOverhead bytes of spare capacity.
func (k *Keys) SealRTCP(compound []byte) ([]byte, error) {
	return k.out.EncryptRTCP(compound, compound, nil)
}

// OpenRTP decrypts a packet, fills in its header and returns its payload without padding.
// It refuses a packet that it has seen before.
func (k *Keys) OpenRTP(packet []byte, header *rtp.Header) (payload []byte, err error) {
	payload, fresh, err := k.openRTP(packet, header)
	if err == nil && !fresh {
		return nil, errReplayed
	}
	return payload, err
}

func (k *Keys) openRTP(packet []byte, header *rtp.Header) (payload []byte, fresh bool, err error) {
	plain, err := k.open(packet, rtpSSRCOffset, func(ssrc uint32) (plain []byte, err error) {
		plain, fresh, err = k.decryptRTP(ssrc, packet, header)
		return plain, err
	})
	if err != nil {
		return nil, false, err
	}
	payload, err = unpadded(header, plain[headerLength(plain):])
	return payload, fresh, err
}

// decryptRTP finds the packet's index, whose high bits do not travel. The nearest to the highest
// so far is right (RFC 3711, 3.3.1), except after an outage of over half a lap: then it is a later one.
func (k *Keys) decryptRTP(ssrc uint32, packet []byte, header *rtp.Header) (plain []byte, fresh bool, err error) {
	const numberOffset = 2
	number := binary.BigEndian.Uint16(packet[numberOffset:])
	i := slices.IndexFunc(k.streams, func(s inbound) bool { return s.ssrc == ssrc })
	if i < 0 {
		if plain, err = k.in.DecryptRTP(packet, packet, header); err != nil {
			return nil, false, err
		}
		k.streams = append(k.streams, inbound{ssrc: ssrc})
		return plain, k.streams[len(k.streams)-1].replays.admit(uint64(number)), nil
	}
	s := &k.streams[i]
	index := s.replays.nearest(number)
	sealed, last := packet, index
	if s.astray { // a failure spoils a packet that is opened in place
		sealed, last = bytes.Clone(packet), index+maxLaps*lap
	}
	for ; index <= last; index += lap {
		k.in.SetROC(ssrc, uint32(index/lap))
		if plain, err = k.in.DecryptRTP(packet, sealed, header); err == nil {
			break
		}
	}
	s.astray = err != nil
	return plain, err == nil && s.replays.admit(index), err
}

func unpadded(header *rtp.Header, payload []byte) ([]byte, error) {
	if !header.Padding {
		return payload, nil
	}
	if len(payload) == 0 || int(payload[len(payload)-1]) > len(payload) {
		return nil, errMalformed
	}
	return payload[:len(payload)-int(payload[len(payload)-1])], nil
}

// OpenRTCP decrypts a compound packet.
func (k *Keys) OpenRTCP(packet []byte) (compound []byte, err error) {
	return k.open(packet, rtcpSSRCOffset, func(uint32) ([]byte, error) { return k.in.DecryptRTCP(packet, packet, nil) })
}

// loneReport reports whether a sealed RTCP packet holds a transport-cc report and nothing else. Its first header is not encrypted.
func (k *Keys) loneReport(packet []byte) bool {
	var header rtcp.Header
	return header.Unmarshal(packet) == nil && header.Type == rtcp.TypeTransportSpecificFeedback && header.Count == rtcp.FormatTCC &&
		len(packet) == 4*(int(header.Length)+1)+k.RTCPOverhead()
}

// open runs decrypt, unless the packet comes from one source too many.
func (k *Keys) open(packet []byte, ssrcOffset int, decrypt func(ssrc uint32) ([]byte, error)) ([]byte, error) {
	if len(packet) < ssrcOffset+4 {
		return nil, errMalformed
	}
	ssrc := binary.BigEndian.Uint32(packet[ssrcOffset:])
	known := slices.Contains(k.sources, ssrc)
	if !known && len(k.sources) == maxSources {
		return nil, errTooManySources
	}
	plain, err := decrypt(ssrc)
	if err == nil && !known {
		k.sources = append(k.sources, ssrc)
	}
	return plain, err
}

// headerLength returns where the payload begins in a packet whose header has been parsed.
func headerLength(packet []byte) int {
	const fixed, hasExtension, csrcCount = 12, 0x10, 0x0f
	length := fixed + 4*int(packet[0]&csrcCount)
	if packet[0]&hasExtension != 0 {
		length += 4 + 4*int(binary.BigEndian.Uint16(packet[length+2:]))
	}
	return length
}

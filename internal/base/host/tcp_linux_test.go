package host

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"
)

// connect returns both ends of a connection, and the listener that took it.
func connect(t *testing.T, listenAt, dial string) (listener net.Listener, caller, called net.Conn) {
	t.Helper()
	listener, err := Host{}.ListenForRequests(netip.AddrPortFrom(netip.MustParseAddr(listenAt), 0))
	if err != nil {
		t.Skip(err) // a machine may lack IPv6
	}
	t.Cleanup(func() { listener.Close() })
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	if caller, err = (Host{}).Dial(t.Context(), net.JoinHostPort(dial, port)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { caller.Close() })
	if called, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { called.Close() })
	return listener, caller, called
}

func TestAnAcceptedConnectionKnowsBothAddresses(t *testing.T) {
	for listenAt, dial := range map[string]string{"127.0.0.1": "127.0.0.1", "0.0.0.0": "127.0.0.1", "::1": "::1"} {
		t.Run(listenAt, func(t *testing.T) {
			_, caller, called := connect(t, listenAt, dial)
			if got, want := called.RemoteAddr().(*net.TCPAddr).String(), caller.LocalAddr().String(); got != want {
				t.Errorf("the caller is %s, want %s", got, want)
			}
			if got, want := called.LocalAddr().(*net.TCPAddr).String(), caller.RemoteAddr().String(); got != want {
				t.Errorf("it has called %s, want %s", got, want)
			}
		})
	}
}

func TestAConnectionCarriesMoreThanItsBuffersHold(t *testing.T) {
	_, caller, called := connect(t, "127.0.0.1", "127.0.0.1")
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		_, _ = io.Copy(called, called)
		called.Close()
	}()
	go func() {
		_, _ = caller.Write(sent)
		_ = caller.(interface{ CloseWrite() error }).CloseWrite()
	}()
	if got, err := io.ReadAll(caller); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes came back, and the error %v", len(got), len(sent), err)
	}
}

func TestAConnectionFailsAsThoseOfPackageNetDo(t *testing.T) {
	listener, caller, called := connect(t, "127.0.0.1", "127.0.0.1")
	expect := func(what string, err, want error) {
		if t.Helper(); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", what, err, want)
		}
	}
	_ = called.SetDeadline(time.Now().Add(time.Millisecond))
	_, err := called.Read(make([]byte, 1))
	if expect("a late read", err, os.ErrDeadlineExceeded); !os.IsTimeout(err) {
		t.Errorf("%v is no timeout", err)
	}
	_ = called.SetDeadline(time.Time{})
	_, _ = called.Write([]byte("unread"))
	_, _ = caller.Read(make([]byte, 1))
	caller.Close()
	_, err = called.Read(make([]byte, 1))
	expect("a reset", err, syscall.ECONNRESET)
	called.Close()
	_, err = called.Write([]byte("late"))
	expect("a write after closing", err, net.ErrClosed)

	go listener.Close()
	_, err = listener.Accept()
	expect("a closed listener", err, net.ErrClosed)
}

// An http.Server stops for good at any error that is not temporary.
func TestAListenerOutlastsALackOfFiles(t *testing.T) {
	listener, _, _ := connect(t, "127.0.0.1", "127.0.0.1")
	waiting, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer waiting.Close()
	var limit syscall.Rlimit
	if err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit), syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: limit.Max})); err != nil {
		t.Fatal(err)
	}
	_, err = listener.Accept()
	_ = syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit) // it was in force a moment ago
	if failure, ok := errors.AsType[*net.OpError](err); !ok || !failure.Temporary() || !errors.Is(err, syscall.EMFILE) {
		t.Fatalf("without files: %v", err)
	}
	if called, err := listener.Accept(); err != nil || called.Close() != nil {
		t.Errorf("with files again: %v", err)
	}
}

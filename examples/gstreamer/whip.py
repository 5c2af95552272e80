"""WHIP for GStreamer's webrtcbin, which does no signalling of its own. The token is read from WHIP_TOKEN."""
import concurrent.futures
import contextlib
import itertools
import json
import os
import re
import signal
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request

import gi

gi.require_version("Gst", "1.0")
gi.require_version("GstSdp", "1.0")
gi.require_version("GstWebRTC", "1.0")
from gi.repository import GLib, Gst, GstSdp, GstWebRTC  # noqa: E402

Gst.init(None)
# These load at their first use, which fails if two streaming threads do that at once.
_ = Gst.Event, Gst.EventType, Gst.Query, Gst.Structure

# A session is given up when this many looks at it in a row, a second apart, have failed: all but the first at every front door.
# The count begins again whenever the origin's RTCP has come, since media passes no door.
FAILED_LOOKS = 3

MEDIA = Gst.PadProbeType.BUFFER | Gst.PadProbeType.BUFFER_LIST
FORCE_KEYFRAME = "GstForceKeyUnit, all-headers=true"


def request(method, url, body=None, **headers):
    headers["Authorization"] = "Bearer " + os.environ["WHIP_TOKEN"]
    if body:
        headers["Content-Type"] = "application/sdp"
    return urllib.request.urlopen(urllib.request.Request(url, body, headers, method=method), timeout=3)


def read_problem(error):
    """Return the reason and the detail that Spillway gives in a refusal, or else the error itself as the detail."""
    if isinstance(error, urllib.error.HTTPError) and error.headers.get_content_type() == "application/problem+json":
        return json.load(error)
    return {"detail": error}


def locations_of(url, headers):
    """Return a new session's URL at the door that granted it, and at each other door that the answer lists."""
    location = urllib.parse.urljoin(url, headers["Location"])
    doors = re.findall(r'<([^>]*)>; rel="alternate"', ",".join(headers.get_all("Link", [])))
    return [location] + [door.rstrip("/") + location[location.rfind("/session/"):] for door in doors]


def read_status(location):
    with request("GET", location, Accept="application/json") as response:
        return json.load(response)


def runs_on(pad):
    """Return whether a pad's source goes on while the pad is blocked. A recording waits, unless a leaky queue follows it."""
    latency = Gst.Query.new_latency()
    return getattr(pad.parent.props, "leaky", False) or not pad.query(latency) or latency.parse_latency().live


def marks_exactly(pipeline):
    """Return whether the pipeline sends H.264 with markers only at the ends of pictures, as rtph264pay does when it is fed whole ones."""
    payloaders = []
    pipeline.iterate_all_by_element_factory_name("rtph264pay").foreach(payloaders.append)
    inputs = [payloader.get_static_pad("sink").get_current_caps() for payloader in payloaders]
    return bool(inputs) and all(caps and "alignment=(string)au" in caps.to_string() for caps in inputs)


class Session(threading.Thread):
    """Publishes what one webrtcbin is fed, and runs for as long as the origin keeps the session."""

    def __init__(self, webrtc, url):
        super().__init__(daemon=True)
        self.webrtc, self.url, self.locations = webrtc, url, []
        self.reason = None
        self.ready = threading.Event()
        webrtc.connect("on-negotiation-needed", lambda _: self.ready.set())
        self.heard = threading.Event()
        webrtc.get_by_name("rtpbin").connect("on-ssrc-active", lambda *_: self.heard.set())
        ice = webrtc.get_property("ice-agent")
        ice.get_property("agent").set_property("upnp", False)  # the server is reachable, so no port needs mapping
        if urllib.parse.urlsplit(url).hostname == "127.0.0.1":
            ice.emit("add-local-ip-address", "127.0.0.1")  # libnice leaves loopback out unless told
        self.ice = ice  # dropping the last reference to it here would free it under webrtcbin
        self.connected = False
        webrtc.connect("notify::connection-state", self.note_connection)
        for pad in webrtc.sinkpads:
            pad.get_peer().add_probe(MEDIA, self.drop_until_connected)

    def note_connection(self, webrtc, _):
        self.connected = self.connected or webrtc.props.connection_state == GstWebRTC.WebRTCPeerConnectionState.CONNECTED

    def drop_until_connected(self, pad, _):
        """webrtcbin would hold this media back for however long the wait is, and the origin would then take it for live."""
        if self.connected:
            pad.send_event(Gst.Event.new_custom(Gst.EventType.CUSTOM_UPSTREAM, Gst.Structure.new_from_string(FORCE_KEYFRAME)))
        elif runs_on(pad):
            return Gst.PadProbeReturn.DROP
        return Gst.PadProbeReturn.REMOVE

    def run(self):
        self.ready.wait()
        try:
            self.negotiate()
            ending = self.follow()
        except OSError as error:
            ending = read_problem(error)
        self.reason = ending.get("reason")
        self.say(ending.get("detail", "the session has ended"))

    def say(self, what):
        print(f"{self.url}: {what}", file=sys.stderr, flush=True)

    def call(self, action, argument):
        """Run one of webrtcbin's asynchronous actions to its end, and return its promise."""
        promise = Gst.Promise.new()
        self.webrtc.emit(action, argument, promise)
        promise.wait()
        return promise

    def negotiate(self):
        """Exchange descriptions. The server needs none of our candidates."""
        for pad in self.webrtc.sinkpads:
            transceiver = pad.props.transceiver
            transceiver.props.direction = GstWebRTC.WebRTCRTPTransceiverDirection.SENDONLY
            transceiver.props.do_nack = pad.name == "sink_0"  # the video; without it, what is lost is never sent again
        promise = self.call("create-offer", None)
        reply = promise.get_reply()  # the offer lives only as long as this and the promise
        offer = reply.get_value("offer")
        self.call("set-local-description", offer)
        with self.post(offer.sdp.as_text().encode()) as response:
            _, sdp = GstSdp.SDPMessage.new_from_text(response.read().decode())
            self.locations = locations_of(self.url, response.headers)
        self.call("set-remote-description", GstWebRTC.WebRTCSessionDescription.new(GstWebRTC.WebRTCSDPType.ANSWER, sdp))
        # The origin aligns the tracks by their reports. At GStreamer's one in 5 s, a late or lost first one leaves that to a guess.
        self.webrtc.get_by_name("rtpbin").emit("get-internal-session", 0).props.rtcp_min_interval = Gst.SECOND

    def post(self, offer):
        """Send the offer until an origin is there for it."""
        url = self.url
        if marks_exactly(self.webrtc.parent):
            url += ("&" if "?" in url else "?") + "markers=exact"
        for attempt in itertools.count():
            try:
                return request("POST", url, offer)
            except urllib.error.HTTPError as error:
                if error.code != 503:
                    raise
                if attempt == 0:
                    self.say(f"waiting: {read_problem(error).get('detail')}")
            time.sleep(1)

    def look(self, everywhere):
        """Return the session's status from the door that answered last, or from any."""
        locations = self.locations if everywhere else self.locations[:1]
        with concurrent.futures.ThreadPoolExecutor(len(locations)) as pool:
            looks = {location: pool.submit(read_status, location) for location in locations}
        best = min(looks, key=lambda location: looks[location].exception() is not None)
        self.locations.sort(key=lambda other: other != best)
        return looks[best].result()

    def follow(self):
        """Report the session's state until it has ended, and return its last status. webrtcbin itself does not notice a dead origin."""
        said, failures, lost = set(), 0, False
        while True:
            self.heard.clear()
            time.sleep(1)
            try:
                status, failures, lost = self.look(everywhere=lost), 0, False
            except OSError:
                failures, lost = 1 if self.heard.is_set() else failures + 1, True
                if failures == FAILED_LOOKS:
                    raise
                continue
            if status["state"] == "ended":
                return status
            news = {status["state"], *status.get("warnings", [])}
            for line in sorted(news - said):
                self.say(line)
            said = news

    def end(self):
        if self.locations and self.is_alive():
            with contextlib.suppress(OSError):  # failing this, the origin times the session out
                request("DELETE", self.locations[0]).close()


def publish(pipeline, url):
    """Play a pipeline whose webrtcbin is named whip0.

    Returns 1, for a loop to start it again, once the source or the session has ended.
    Returns 0 after Ctrl-C or SIGTERM, and if another sender has replaced this one.
    """
    session = Session(pipeline.get_by_name("whip0"), url)
    loop, status = GLib.MainLoop(), 1

    def interrupted():
        nonlocal status
        status = 0
        loop.quit()

    def stopped(_, message):
        print(message.parse_error()[0].message if message.type == Gst.MessageType.ERROR else "the source has ended", file=sys.stderr)
        loop.quit()

    for number in (signal.SIGINT, signal.SIGTERM):
        GLib.unix_signal_add(GLib.PRIORITY_DEFAULT, number, interrupted)
    bus = pipeline.get_bus()
    bus.add_signal_watch()
    bus.connect("message::error", stopped)
    bus.connect("message::eos", stopped)
    bus.connect("message::latency", lambda *_: pipeline.recalculate_latency())
    GLib.timeout_add(200, lambda: session.is_alive() or loop.quit())
    session.start()
    pipeline.set_state(Gst.State.PLAYING)
    loop.run()
    session.end()
    pipeline.set_state(Gst.State.NULL)
    return 0 if session.reason == "replaced" else status

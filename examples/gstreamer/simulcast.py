#!/usr/bin/python3
"""Take a hardware encoder's feed, and publish it in three layers.

  WHIP_TOKEN=... feed.py 'srt://:9000?mode=listener' https://live.example.com/whip/cup/game
"""
import argparse
import atexit
import random
import subprocess
import sys

from whip import Gst, publish  # first, since it chooses the versions

import gi

gi.require_version("GstRtp", "1.0")
from gi.repository import GstRtp  # noqa: E402

MID = "urn:ietf:params:rtp-hdrext:sdes:mid"
RID = "urn:ietf:params:rtp-hdrext:sdes:rtp-stream-id"
REPAIRED_RID = "urn:ietf:params:rtp-hdrext:sdes:repaired-rtp-stream-id"

# An encoder that loses power does not close its connection, and cannot call again while that is being read.
RTMP_SILENCE_S = 3

# Every layer gets the same pictures and counts them alike, so their keyframes fall together.
SOURCE = """
    uridecodebin name=source
    videoconvert name=picture ! deinterlace ! videorate ! video/x-raw,format=I420,framerate={fps}/1 ! tee name=pictures
    rtpfunnel name=layers ! capsfilter name=simulcast ! tee name=video
"""
LAYER = """
    pictures. ! queue ! videoscale ! video/x-raw,width={width},height={height},pixel-aspect-ratio=1/1
      ! openh264enc rate-control=bitrate bitrate={bitrate} gop-size={period} scene-change-detection=false complexity=low
      ! h264parse ! rtph264pay name=pay{rid} pt=96 ssrc={ssrc} mtu=1200 aggregate-mode=zero-latency timestamp-offset={clock} ! layers.
"""
# RTMP stamps audio in whole milliseconds. perfect-timestamp counts samples instead, since browsers discard packets that overlap.
SOUND = """
    audioconvert name=sound ! audioresample ! audio/x-raw,rate=48000,channels=2 ! opusenc bitrate=96000 perfect-timestamp=true ! rtpopuspay
      ! application/x-rtp,media=audio,encoding-name=OPUS,clock-rate=48000,payload=111 ! tee name=audio
"""
# One connection must not hold up the others.
OUTPUT = "{kind}. ! queue leaky=downstream max-size-buffers=0 max-size-time=0 ! whip{index}.sink_{line}\n"


def layer(text):
    height, kbit = map(int, text.split(":"))
    return {"width": round(height * 16 / 9 / 2) * 2, "height": height, "bitrate": kbit * 1000}


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("source", help="srt://:9000?mode=listener, rtmp://0.0.0.0:1935/live/game to listen there, or any URI that GStreamer reads")
    parser.add_argument("urls", nargs="+", metavar="url", help="a WHIP endpoint; give each of several its own priority= and origin=")
    parser.add_argument("--layers", nargs=3, type=layer, metavar="HEIGHT:KBIT", default=[layer(text) for text in ("360:600", "720:2000", "1080:6000")])
    parser.add_argument("--fps", type=int, default=30)
    parser.add_argument("--no-sound", action="store_true", help="the source has none")
    return parser.parse_args()


def build(arguments):
    kinds = ["video"] if arguments.no_sound else ["video", "audio"]
    text = SOURCE.format(fps=arguments.fps) + ("" if arguments.no_sound else SOUND)
    clock = random.getrandbits(31)  # one RTP clock shows the origin exactly which pictures belong together
    for rid, size in enumerate(arguments.layers):
        text += LAYER.format(rid=rid, ssrc=random.getrandbits(31), clock=clock, period=2 * arguments.fps, **size)
    for index in range(len(arguments.urls)):
        text += f"webrtcbin name=whip{index} bundle-policy=max-bundle\n"
        text += "".join(OUTPUT.format(kind=kind, index=index, line=line) for line, kind in enumerate(kinds))
    pipeline = Gst.parse_launch(text)
    name_layers(pipeline, len(arguments.layers))
    source = pipeline.get_by_name("source")
    source.props.uri = listen_for_rtmp(arguments.source) if arguments.source.startswith("rtmp://") else arguments.source
    source.connect("pad-added", connect_source, pipeline)
    return pipeline


def listen_for_rtmp(address):
    """GStreamer has no RTMP server, so ffmpeg takes the call and passes the stream on as it is."""
    command = ["ffmpeg", "-nostdin", "-v", "error", "-listen", "1", "-rw_timeout", str(RTMP_SILENCE_S * 10**6), "-analyzeduration", "500000",
               "-i", address, "-c", "copy", "-f", "flv", "-"]
    server = subprocess.Popen(command, stdout=subprocess.PIPE)
    atexit.register(server.kill)
    return f"fd://{server.stdout.fileno()}"


def name_layers(pipeline, count):
    """Put each layer's name (rid) in its packets, and all the names in the offer."""
    rids = [str(rid) for rid in range(count)]
    for rid in rids:
        for number, (uri, settings) in enumerate([(MID, {"mid": "video0"}), (RID, {"rid": rid}), (REPAIRED_RID, {})], 1):
            extension = GstRtp.RTPHeaderExtension.create_from_uri(uri)
            extension.set_id(number)
            for name, value in settings.items():
                extension.set_property(name, value)
            pipeline.get_by_name(f"pay{rid}").emit("add-extension", extension)
    pipeline.get_by_name("simulcast").props.caps = Gst.Caps.from_string(
        "application/x-rtp,media=video,encoding-name=H264,clock-rate=90000,payload=96,packetization-mode=(string)1,a-mid=video0,"
        f'extmap-1="{MID}",extmap-2="{RID}",extmap-3="{REPAIRED_RID}",'
        + "".join(f"rid-{rid}=send," for rid in rids) + f'a-simulcast="send {";".join(rids)}"'
    )


def connect_source(_, pad, pipeline):
    """Use the source's first picture and first sound."""
    kind = pad.query_caps().get_structure(0).get_name()
    element = pipeline.get_by_name({"video/x-raw": "picture", "audio/x-raw": "sound"}.get(kind, ""))
    if element and not element.get_static_pad("sink").is_linked():
        pad.link(element.get_static_pad("sink"))
        pad.add_probe(Gst.PadProbeType.EVENT_DOWNSTREAM, notice_end, pipeline)


def notice_end(_, info, pipeline):
    """Say that the source has ended, which webrtcbin would keep to itself."""
    if info.get_event().type == Gst.EventType.EOS:
        pipeline.post_message(Gst.Message.new_application(pipeline, Gst.Structure.new_empty("ended")))
    return Gst.PadProbeReturn.OK


if __name__ == "__main__":
    given = read_arguments()
    sys.exit(publish(build(given), given.urls))

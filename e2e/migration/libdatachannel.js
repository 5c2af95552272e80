// Watches over WHEP with libdatachannel, and prints the time of each frame and each change of state.
// It has no decoder, so a packet with the marker bit stands for a frame.
//
// Usage: node libdatachannel.js URL
import { Audio, PeerConnection, RtcpReceivingSession, Video } from 'node-datachannel';

const VIDEO_TYPE = 96;
const AUDIO_TYPE = 111;
const MARKER = 0x80;

/** @param {string} event */
const report = (event) => console.log(`${Date.now()} ${event}`);

const connection = new PeerConnection('viewer', { iceServers: [], disableAutoNegotiation: true });
const video = new Video('video', 'RecvOnly');
video.addVP8Codec(VIDEO_TYPE);
const audio = new Audio('audio', 'RecvOnly');
audio.addOpusCodec(AUDIO_TYPE);
const tracks = [connection.addTrack(video), connection.addTrack(audio)];
tracks[0].setMediaHandler(new RtcpReceivingSession());
tracks[0].onMessage((packet) => packet[1] === (MARKER | VIDEO_TYPE) && report('video'));
tracks[1].onMessage((packet) => (packet[1] & ~MARKER) === AUDIO_TYPE && report('audio'));
connection.onStateChange(report);
process.on('exit', () => [...tracks, connection].forEach((each) => each.close())); // this also keeps them from being collected

connection.setLocalDescription();
const response = await fetch(process.argv[2], {
  method: 'POST',
  headers: { 'Content-Type': 'application/sdp' },
  body: connection.localDescription()?.sdp,
});
if (!response.ok) throw new Error(await response.text());
report('answered');
connection.setRemoteDescription(await response.text(), 'answer');

/**
 * Adds a format parameter to every payload type of one codec.
 * @param {string} sdp
 * @param {string} codec as in a=rtpmap, such as "H264"
 * @param {string} parameter such as "stereo=1"
 */
export function addFormatParameter(sdp, codec, parameter) {
  const present = new RegExp(`[ ;]${parameter.split('=')[0]}=`);
  const sections = sdp.split(/^(?=m=)/m).map((section) => {
    const types = [...section.matchAll(new RegExp(`^a=rtpmap:(\\d+) ${codec}/`, 'gim'))].map((match) => match[1]);
    return section.replace(/^a=fmtp:(\d+) .*/gm, (line, type) =>
      types.includes(type) && !present.test(line) ? `${line};${parameter}` : line,
    );
  });
  return sections.join('');
}

/**
 * Returns the formats that have one of the names, in the order of the names.
 * @param {RTCRtpCapabilities | null} capabilities
 * @param {string[]} names such as "H264" or "rtx"
 */
export function pickCodecs(capabilities, names) {
  const codecs = capabilities?.codecs ?? [];
  return names.flatMap((name) => codecs.filter((codec) => codec.mimeType.split('/')[1] === name));
}

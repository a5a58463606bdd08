// What a socket may bring: a stranger's bytes for TLS, and a peer's for the frame reader.
#include "platform/real/network/frames.hpp"

#include "base/result.hpp"
#include "platform/real/network/tls.hpp"

namespace tidewright::platform {
namespace {

void greet_a_stranger(ByteView bytes) {
  static const TlsContext context(Credentials::draw({}));
  Bytes output, plain(KiB);
  TlsSession session(context, TlsSession::Side::acceptor, output);
  session.supply(bytes);
  TW_CHECK(session.open(plain).value_or(0) == 0 && !session.peer_showed_key());
}

std::vector<std::pair<FrameKind, Bytes>> frames_in(ByteView stream, std::size_t piece_bytes) {
  std::vector<std::pair<FrameKind, Bytes>> frames;
  const auto keep = [&](FrameKind kind, ByteView frame) {
    frames.emplace_back(kind, Bytes(frame.begin(), frame.end()));
    return true;
  };
  FrameReader reader;
  for (std::size_t at = 0; at < stream.size(); at += piece_bytes) {
    if (!reader.feed(stream.subspan(at, std::min(piece_bytes, stream.size() - at)), keep)) break;
  }
  return frames;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  const ByteView bytes(data, size);
  greet_a_stranger(bytes);
  TW_CHECK(frames_in(bytes, size) == frames_in(bytes, 1 + size % 7));
  return 0;
}

}  // namespace tidewright::platform

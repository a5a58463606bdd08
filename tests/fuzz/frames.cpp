// What a socket may bring: a stranger's bytes for TLS, and a peer's for the frame reader.
#include "platform/real/network/frames.hpp"

#include "base/result.hpp"
#include "platform/real/network/tls.hpp"

namespace tidewright::platform {
namespace {

void greet_a_stranger(ByteView bytes) {
  static const TlsContext context(Credentials::draw({}));
  Bytes plain(KiB);
  TlsSession session(context, TlsSession::Side::acceptor);
  session.supply(bytes);
  TW_CHECK(session.open(plain).value_or(0) == 0 && !session.peer_showed_key());
}

std::vector<std::pair<FrameKind, Bytes>> frames_in(ByteView stream, std::size_t piece_bytes) {
  std::vector<Arrival> arrivals;
  for (FrameReader reader; !stream.empty();) {
    const std::size_t count = std::min({piece_bytes, reader.room().size(), stream.size()});
    std::memcpy(reader.room().data(), stream.data(), count);
    stream = stream.subspan(count);
    if (!reader.advance(count, arrivals)) break;
  }
  std::vector<std::pair<FrameKind, Bytes>> frames(arrivals.size());
  for (std::size_t i = 0; i < frames.size(); ++i) {
    frames[i].first = arrivals[i].kind;
    append(frames[i].second, arrivals[i].body.view());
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

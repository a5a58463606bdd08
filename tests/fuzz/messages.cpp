// Each protocol's messages. The first byte chooses the protocol.
#include "control/messages.hpp"

#include "base/wire.hpp"
#include "exchange/frame.hpp"
#include "platform/real/network/frames.hpp"
#include "store/messages.hpp"
#include "supply/messages.hpp"

namespace tidewright {
namespace {

// Whatever can be decoded can be passed on, and then no longer changes.
template <class Message>
void round_trip(ByteView bytes) {
  const auto message = wire::decode<Message>(bytes);
  if (!message) return;
  const Bytes encoded = wire::encode(*message);
  const auto again = wire::decode<Message>(encoded);
  TW_CHECK(again && wire::encode(*again) == encoded);
}

void letters(ByteView frame) {
  exchange::for_each_letter(frame, [&](const exchange::Envelope&, ByteView letter) {
    TW_CHECK(letter.data() + letter.size() <= frame.data() + frame.size());
  });
}

constexpr std::array decoders{letters,
                              round_trip<control::Message>,
                              round_trip<store::Message>,
                              round_trip<supply::Message>,
                              round_trip<job::Job>,
                              round_trip<membership::View>,
                              round_trip<platform::Hello>};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  if (size > 0) decoders[std::size_t(data[0]) % decoders.size()]({data + 1, size - 1});
  return 0;
}

}  // namespace tidewright

#include "store/messages.hpp"

#include <xxhash.h>

namespace tidewright::store {
namespace {

std::uint64_t hash(ByteView bytes, std::uint64_t seed = 0) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::uint64_t checksum_of(const Finding& finding, std::uint64_t query_checksum) {
  const std::array parts = {hash(wire::encode(finding.legs)), hash(finding.answer), hash(finding.carried),
                            hash(wire::encode(finding.error))};
  return hash(bytes_of(parts), query_checksum);
}

}  // namespace

std::uint64_t Query::checksum() const { return hash(wire::encode(*this)); }

Found Found::to(const Query& query, Finding finding) {
  const std::uint64_t checksum = checksum_of(finding, query.checksum());
  return {query.id, checksum, std::move(finding)};
}

bool Found::answers(std::uint64_t query_checksum) const {
  return checksum == checksum_of(finding, query_checksum);
}

bool send(platform::Network& network, platform::Peer to, const Message& message) {
  return network.send(to, platform::Channel::store, wire::encode(message));
}

bool send_chunk(platform::Network& network, platform::Peer to, const Ticket& ticket, SharedView chunk) {
  return network.send_pieces(to, platform::Channel::store, wire::encode(Message{Put{ticket}}),
                             {std::move(chunk)});
}

std::optional<Message> decode_message(ByteView frame) { return wire::decode<Message>(frame); }

}  // namespace tidewright::store

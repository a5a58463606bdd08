#include "control/messages.hpp"

#include <fmt/format.h>

#include "base/stored.hpp"
#include "base/wire.hpp"

namespace tidewright::control {

Bytes encode(const Message& message) { return wire::encode(message); }

std::optional<Message> decode(ByteView frame) { return wire::decode<Message>(frame); }

// Nodes take a definition on trust: it is native code, and shapes that they do not check again.
Bytes encode_definition(const job::Job& job) { return stored::encode(job); }

job::SharedJob decode_definition(ByteView bytes) {
  auto job = stored::decode<job::Job>(bytes);
  return job ? std::make_shared<const job::Job>(std::move(*job)) : nullptr;
}

Error DiskRoom::lacks_room_for_seeds(std::uint64_t bytes, std::uint32_t copies) const {
  return {
      Error::Kind::failure,
      fmt::format("{} copies of the job's seeds take {} MiB more, and the nodes' disks have room for {} MiB: "
                  "free some, add nodes, or place the particles in the physics' seed()",
                  copies, divide_up(bytes * copies, MiB), usable_bytes() * copies / MiB)};
}

std::optional<Glimpse> glimpse_request(ByteView frame) {
  using Kinds =
      std::pair<std::int32_t, std::pair<std::uint64_t, std::int32_t>>;  // a variant begins with its index
  const auto front = wire::decode<Kinds>(frame.first(std::min(frame.size(), wire::encode(Kinds{}).size())));
  if (!front || std::cmp_not_equal(front->first, Message(Request{}).index())) return std::nullopt;
  Glimpse glimpse{front->second.first};
  for (const Question& allowed :
       {Question(ask::Shape{}), Question(ask::Status{}), Question(ask::Cluster{}), Question(ask::Load{}),
        Question(ask::Definition{}), Question(ask::Locate{}), Question(ask::Outcomes{})}) {
    glimpse.only_reads |= std::cmp_equal(front->second.second, allowed.index());
  }
  return glimpse;
}

Bytes frame_of(Request request) { return encode(std::move(request)); }

std::optional<Reply> reply_in(ByteView frame) {
  auto message = decode(frame);
  if (!message || !std::holds_alternative<Reply>(*message)) return std::nullopt;
  return std::get<Reply>(std::move(*message));
}

}  // namespace tidewright::control

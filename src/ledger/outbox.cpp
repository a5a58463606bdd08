#include "ledger/outbox.hpp"

#include <algorithm>
#include <limits>

namespace tidewright::ledger {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t batch_bytes = 2 * MiB;
constexpr platform::Duration patience = 48ms;

struct Piece {
  ByteView enclosed;
  std::size_t unpacked_bytes;
};

// Takes as many pieces as one letter's head can count.
Gathering::Letter make_letter(NodeId home, std::span<const Piece>& pieces) {
  constexpr std::size_t counted_bytes_max = std::numeric_limits<decltype(BundleHead::unpacked_bytes)>::max();
  std::size_t count = 0, bytes = 0, unpacked_bytes = 0;
  for (; count < pieces.size() && unpacked_bytes + pieces[count].unpacked_bytes <= counted_bytes_max;
       ++count) {
    bytes += pieces[count].enclosed.size();
    unpacked_bytes += pieces[count].unpacked_bytes;
  }
  Gathering::Letter letter{home};
  letter.head.unpacked_bytes = static_cast<std::uint16_t>(unpacked_bytes);
  letter.bundles.reserve(bytes);
  for (const Piece& piece : pieces.first(count)) append(letter.bundles, piece.enclosed);
  pieces = pieces.subspan(count);
  return letter;
}

}  // namespace

void add_addressed(Bytes& addressed, NodeId home, const BundleHead& head, ByteView items) {
  struct [[gnu::packed]] Front {
    NodeId home;
    Enclosure enclosure;
  };
  TW_CHECK(items.size() <= gathered_bytes_max);
  append(addressed, bytes_of(Front{home, {head, static_cast<std::uint16_t>(items.size())}}));
  append(addressed, items);
}

void Gathering::run() {
  std::vector<std::vector<Piece>> by_home;
  for (ByteView rest : addressed) {
    while (!rest.empty()) {
      const auto home = load<NodeId>(rest.data());
      const auto enclosure = load<Enclosure>(&rest[sizeof home]);
      const ByteView enclosed = rest.subspan(sizeof home, sizeof enclosure + enclosure.bytes);
      if (home >= by_home.size()) by_home.resize(home + 1);
      by_home[home].push_back(
          {enclosed, std::max(enclosed.size(), std::size_t{enclosure.head.unpacked_bytes})});
      rest = rest.subspan(sizeof home + enclosed.size());
    }
  }
  for (std::size_t home = 0; home < by_home.size(); ++home)
    for (std::span<const Piece> rest = by_home[home]; !rest.empty();)
      letters.push_back(make_letter(static_cast<NodeId>(home), rest));
  addressed.clear();
}

void Outbox::add(Bytes addressed, platform::Instant now) {
  if (next_.addressed.empty()) due_ = now + patience;
  bytes_ += addressed.capacity();
  next_.addressed.push_back(std::move(addressed));
}

void Outbox::note_source(Gathering::Source source) {
  if (next_.sources.insert(source).second) sources_.insert(source);
}

std::optional<Gathering> Outbox::next_gathering(bool at_once, platform::Instant now) {
  if (next_.addressed.empty() || !(at_once || bytes_ >= batch_bytes || now >= due_)) return std::nullopt;
  bytes_ = 0;
  return std::exchange(next_, {});
}

void Outbox::note_sent(const Gathering& gathering) {
  for (const Gathering::Source& source : gathering.sources) sources_.extract(source);
}

}  // namespace tidewright::ledger

#include "ledger/outbox.hpp"

#include <algorithm>
#include <limits>

#include "ledger/result_packing.hpp"

namespace tidewright::ledger {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t batch_bytes = 2 * MiB;
constexpr platform::Duration patience = 48ms;

// What precedes a bundle's items among those of one task.
struct [[gnu::packed]] Address {
  NodeId home;
  BundleHead head;
  std::uint16_t item_bytes, bytes;
};

struct Piece {
  BundleHead head;
  std::size_t item_bytes;
  ByteView items;
};

// Joins bundles that have one head, and packs them, since a small one would be mostly overhead.
class LetterWriter {
 public:
  explicit LetterWriter(const job::Job& job) : packer_(job) {}

  // Takes as many pieces as one letter's head can count.
  Gathering::Letter write(NodeId home, std::span<Piece>& pieces) {
    constexpr std::size_t bytes_max = std::numeric_limits<decltype(BundleHead::unpacked_bytes)>::max();
    const auto bytes_of_piece = [&](std::size_t i) { return sizeof(Enclosure) + pieces[i].items.size(); };
    std::size_t count = 0, bytes = 0;
    for (; count < pieces.size() && bytes + bytes_of_piece(count) <= bytes_max; ++count)
      bytes += bytes_of_piece(count);
    letter_.clear();
    for (std::size_t i = 0; i < count; ++i) {
      if (i + 1 < count) prefetch_items(pieces[i + 1].items);
      breaks_.push_back(joined_.size());
      append(joined_, pieces[i].items);
      if (i + 1 == count || pieces[i + 1].head.order() != pieces[i].head.order()) enclose_joined(pieces[i]);
    }
    pieces = pieces.subspan(count);
    return {home,
            {.kind = ResultKind::several, .unpacked_bytes = static_cast<std::uint16_t>(bytes)},
            SharedView(letter_)};
  }

 private:
  void enclose_joined(Piece last) {
    const std::optional<ByteView> packed = packer_.pack(joined_, last.item_bytes, breaks_);
    const ByteView items = packed.value_or(joined_);
    last.head.unpacked_bytes = static_cast<std::uint16_t>(packed ? joined_.size() : 0);
    append(letter_, bytes_of(Enclosure{last.head, static_cast<std::uint16_t>(items.size())}));
    append(letter_, items);
    joined_.clear();
    breaks_.clear();
  }

  ResultPacker packer_;
  Bytes joined_, letter_;
  std::vector<std::size_t> breaks_;  // where each task's items begin
};

}  // namespace

std::size_t addressed_bytes(ByteView items) { return sizeof(Address) + items.size(); }

void add_addressed(Bytes& addressed, NodeId home, const BundleHead& head, ByteView items,
                   std::size_t item_bytes) {
  TW_CHECK(item_bytes <= items.size() && items.size() <= gathered_bytes_max);
  append(addressed, bytes_of(Address{home, head, static_cast<std::uint16_t>(item_bytes),
                                     static_cast<std::uint16_t>(items.size())}));
  append(addressed, items);
}

void Gathering::run(const job::Job& job) {
  std::vector<std::vector<Piece>> by_home;
  for (ByteView rest : addressed) {
    while (!rest.empty()) {
      const auto address = load<Address>(rest.data());
      if (address.home >= by_home.size()) by_home.resize(address.home + 1);
      by_home[address.home].push_back(
          {address.head, address.item_bytes, rest.subspan(sizeof address, address.bytes)});
      rest = rest.subspan(sizeof address + address.bytes);
    }
  }
  LetterWriter writer(job);
  for (std::size_t home = 0; home < by_home.size(); ++home) {
    std::ranges::stable_sort(by_home[home], {}, [](const Piece& piece) { return piece.head.order(); });
    for (std::span<Piece> rest = by_home[home]; !rest.empty();)
      letters.push_back(writer.write(static_cast<NodeId>(home), rest));
  }
  addressed.clear();
}

void Outbox::add(Bytes addressed, platform::Instant now) {
  if (next_.addressed.empty()) {
    due_ = now + patience;
    unsent_.insert(next_.number = ++begun_);
  }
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

void Outbox::hurry() {
  hurried_ = begun_;
  due_ = platform::Instant::min();
}

void Outbox::note_sent(const Gathering& gathering) {
  unsent_.erase(gathering.number);
  for (const Gathering::Source& source : gathering.sources) sources_.extract(source);
}

}  // namespace tidewright::ledger

#include "ledger/inbox.hpp"

#include <algorithm>

#include "base/arithmetic.hpp"
#include "base/item_size.hpp"
#include "ledger/result_packing.hpp"

namespace tidewright::ledger {
namespace {

using namespace std::chrono_literals;

// Each shard's part of a batch costs an allocation, and a visit by the event loop.
constexpr std::size_t batch_bytes_min = 384 * KiB, batch_bytes_max = 4 * MiB, shard_bytes_wanted = 32 * KiB;
constexpr std::size_t bundle_overhead_bytes = 160;
// The more records a shard takes at once, the fewer cache misses each costs. But a particle that has returned
// is not stepped while it waits.
constexpr platform::Duration patience = 32ms, patience_for_returned = 4ms;
// Once they are sorted, records wait this much longer, or until a particle of their shard has ended a leg.
constexpr platform::Duration patience_for_records = 96ms;

// A bundle whose items lie elsewhere.
struct Run {
  BundleHead head;
  ByteView items;
};

bool fits(const job::Job& job, const BundleHead& head) {
  return head.member < job.field.members && head.leg < job.legs() && item_bytes(job, head.kind) > 0;
}

// Those that are enclosed count as far as they are well formed.
std::vector<Run> runs_in(const job::Job& job, std::span<const Bundle> bundles) {
  std::vector<Run> runs;
  for (const Bundle& bundle : bundles) {
    if (bundle.head.kind != ResultKind::several) {
      runs.push_back({bundle.head, bundle.items.view()});
      continue;
    }
    for (ByteView rest = bundle.items.view(); rest.size() >= sizeof(Enclosure);) {
      prefetch_items(rest);
      const auto enclosure = load<Enclosure>(rest.data());
      rest = rest.subspan(sizeof enclosure);
      if (enclosure.bytes > rest.size()) break;
      if (fits(job, enclosure.head)) runs.push_back({enclosure.head, rest.first(enclosure.bytes)});
      rest = rest.subspan(enclosure.bytes);
    }
  }
  std::erase_if(
      runs, [](const Run& run) { return run.head.unpacked_bytes > packing_ratio_max * run.items.size(); });
  return runs;
}

// Returns where the items of packed runs now lie.
std::unique_ptr<std::byte[]> unpack(const job::Job& job, std::span<Run> runs) {
  std::size_t bytes = 0;
  for (const Run& run : runs) bytes += run.head.unpacked_bytes;
  auto room = std::make_unique_for_overwrite<std::byte[]>(bytes);
  std::byte* next = room.get();
  for (Run& run : runs) {
    if (run.head.unpacked_bytes == 0) continue;
    if (&run != &runs.back()) prefetch_items((&run + 1)->items);
    const std::span items(next, std::size_t{run.head.unpacked_bytes});
    run.items = unpack_results(job, run.items, items, item_bytes(job, run.head.kind)) ? items : ByteView();
    run.head.unpacked_bytes = 0;
    next += items.size();
  }
  return room;
}

// Sorted records carry their steps, so a shard gets one bundle of them however many steps there are.
BundleHead sorted_head(const BundleHead& head) {
  return head.kind == ResultKind::record ? BundleHead{head.member, head.leg, 0, ResultKind::odd_record}
                                         : head;
}

auto order_of(const Run& bundle) { return sorted_head(bundle.head).order(); }

// A counting sort of bundles that have one sorted head.
class Splitter {
 public:
  explicit Splitter(const job::Job& job)
      : job_(job), shard_size_(job.plan.shard_size), slots_(job.shards_per_member()) {}

  // Calls take(shard, bundle) for each shard that has items.
  void split(std::span<const Run> alike, auto&& take) {
    const BundleHead head = sorted_head(alike.front().head);
    const std::size_t size = item_bytes(job_, head.kind);
    const std::size_t record_bytes = job_.record_bytes();
    Slot* const slots = slots_.data();
    for (const Run& run : alike) {
      if (&run != &alike.back()) prefetch_items((&run + 1)->items);
      const std::size_t its_size = run.head.kind == ResultKind::record ? size - sizeof(Step) : size;
      for_each_item(run.items, its_size, [this, slots](std::uint32_t shard, const std::byte* item) {
        __builtin_prefetch(item + KiB);
        if (slots[shard].items++ == 0) shards_.push_back(shard);
      });
    }
    std::vector<SharedView> parts;
    for (const std::uint32_t shard : shards_) {
      const std::size_t bytes = slots[shard].items * size;
      auto part = std::make_shared_for_overwrite<std::byte[]>(bytes);
      slots[shard].next = part.get();
      parts.emplace_back(std::move(part), ByteView(slots[shard].next, bytes));
    }
    for (const Run& run : alike) {
      if (run.head.kind == ResultKind::record)
        with_item_size(record_bytes, [&](auto fixed) { deal_records(run, fixed); });
      else
        with_item_size(size, [&](auto fixed) { deal(run, fixed); });
    }
    for (std::size_t i = 0; i < shards_.size(); ++i) {
      slots_[shards_[i]] = {};
      take(head.member * job_.shards_per_member() + shards_[i], Bundle{head, std::move(parts[i])});
    }
    shards_.clear();
  }

 private:
  struct Slot {
    std::size_t items = 0;
    std::byte* next = nullptr;
  };

  void for_each_item(ByteView items, std::size_t size, auto visit) const {
    const std::uint64_t count = job_.seeding.count;
    const Divisor shard_size = shard_size_;
    for (; items.size() >= size; items = items.subspan(size))
      if (const auto id = load<ParticleId>(items.data()); id < count)
        visit(shard_size.quotient(id), items.data());
  }

  [[gnu::always_inline]] static std::byte* extend(Slot& slot, std::size_t size) {
    __builtin_prefetch(slot.next + 4 * cache_line_bytes, 1);
    return std::exchange(slot.next, slot.next + size);
  }

  void deal(const Run& run, auto size) {
    for_each_item(run.items, size, [slots = slots_.data(), size](std::uint32_t shard, const std::byte* item) {
      copy_item(item, size, extend(slots[shard], size));
    });
  }

  void deal_records(const Run& run, auto size) {
    const Step step = run.head.step;
    for_each_item(run.items, sizeof(ParticleId) + size,
                  [slots = slots_.data(), size, step](std::uint32_t shard, const std::byte* item) {
                    std::byte* const place = extend(slots[shard], sizeof(ParticleId) + sizeof step + size);
                    std::memcpy(place, item, sizeof(ParticleId));
                    std::memcpy(place + sizeof(ParticleId), &step, sizeof step);
                    copy_item(item + sizeof(ParticleId), size, place + sizeof(ParticleId) + sizeof step);
                  });
  }

  const job::Job& job_;
  Divisor shard_size_;
  std::vector<Slot> slots_;            // by shard, within the member
  std::vector<std::uint32_t> shards_;  // whose slots are in use
};

}  // namespace

void Mail::add(Bundle bundle) {
  bytes += std::max(bundle.items.size(), std::size_t{bundle.head.unpacked_bytes}) + bundle_overhead_bytes;
  bundles.push_back(std::move(bundle));
}

void Mail::add(Mail more) {
  bundles.insert(bundles.end(), std::move_iterator(more.bundles.begin()),
                 std::move_iterator(more.bundles.end()));
  bytes += more.bytes;
  due = std::min(due, more.due);
}

// Particles that have returned come last, so a home has heard of any copy that went on.
void Sorting::run() {
  const std::vector<Bundle> arrived = std::move(mail.bundles);
  std::vector<Run> bundles = runs_in(*job, arrived);
  const auto unpacked = unpack(*job, bundles);
  std::ranges::stable_sort(bundles, {}, order_of);
  Splitter splitter(*job);
  std::map<std::uint32_t, Mail> sorted;
  for (auto first = bundles.begin(), end = first; first != bundles.end(); first = end) {
    end = std::ranges::upper_bound(first, bundles.end(), order_of(*first), {}, order_of);
    splitter.split({first, end},
                   [&](std::uint32_t shard, Bundle bundle) { sorted[shard].add(std::move(bundle)); });
  }
  const auto is_of_records = [](const Bundle& bundle) { return bundle.head.kind == ResultKind::odd_record; };
  for (auto& [shard, its] : sorted) {
    its.due = mail.due + (std::ranges::all_of(its.bundles, is_of_records) ? patience_for_records : 0ms);
    by_shard.emplace_back(shard, std::move(its));
  }
}

void Inbox::add(Bundle bundle, platform::Instant now) {
  const BundleHead head = bundle.head;
  if (head.kind != ResultKind::several && !fits(job_, head)) return;
  unsorted_.due =
      std::min(unsorted_.due, now + (head.kind == ResultKind::returned ? patience_for_returned : patience));
  unsorted_.add(std::move(bundle));
}

std::uint64_t Inbox::flush() {
  if (unsorted_.bundles.empty()) return begun_;
  unsorted_.due = platform::Instant::min();
  return begun_ + 1;
}

std::optional<Sorting> Inbox::next_sorting(bool at_once, platform::Instant now) {
  const std::size_t batch_bytes =
      std::clamp(usual_shards_ * shard_bytes_wanted, batch_bytes_min, batch_bytes_max);
  if (unsorted_.bundles.empty() || !(at_once || unsorted_.bytes >= batch_bytes || unsorted_.is_overdue(now)))
    return std::nullopt;
  away_bytes_ += unsorted_.bytes;
  return Sorting{&job_, ++begun_, std::exchange(unsorted_, {})};
}

std::vector<Sorting> Inbox::take_sorted(Sorting sorting) {
  usual_shards_ = std::max(sorting.by_shard.size(), usual_shards_ / 4 * 3);
  early_.emplace(sorting.number, std::move(sorting));
  std::vector<Sorting> in_order;
  while (auto next = early_.extract(sorted_ + 1)) {
    ++sorted_;
    away_bytes_ -= next.mapped().mail.bytes;
    in_order.push_back(std::move(next.mapped()));
  }
  return in_order;
}

}  // namespace tidewright::ledger

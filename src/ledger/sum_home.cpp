#include "ledger/sum_home.hpp"

#include <fmt/format.h>

#include "job/plan.hpp"

namespace tidewright::ledger {
namespace {

constexpr std::uint32_t open_legs_max = 24;
constexpr std::size_t openings_bytes_max = MiB;
constexpr std::size_t cells_max =
    4 * job::cells_per_sum_part;                  // of one leg; and as many in all, where it can
constexpr std::size_t loose_cells_max = 180'000;  // of all homes and legs, which take some 12 MiB
constexpr std::size_t cells_worth_packing = 2048;

auto too_large() {
  return failure(
      "the job's grids are too large for this cluster: give them fewer cells or a longer `every`, lower "
      "tuning.leg_steps, or raise tuning.sum_parts");
}

}  // namespace

Result<SharedBytes> SumHome::Closed::seal(const job::Job& job, store::Tally& tally) && {
  const sums::Cells cells(job);
  const sums::SliceIndex index(job);
  std::vector<sums::Encoder> encoders(index.count());
  sums::Encoder* encoder = nullptr;
  sums::Cell sheet_end = 0;
  std::size_t count = 0;
  table.drain([&](const sums::Entry& entry) {
    if (entry.cell >= sheet_end) {
      const sums::Sheet sheet = cells.sheet_of(entry.cell);
      sheet_end = cells.range_of(sheet).end;
      encoder = &encoders[index.of(sheet)];
    }
    if (++count <= cells_max) encoder->add(entry);
  });
  if (count > cells_max) return too_large();
  std::vector<Bytes> slices;
  for (sums::Encoder& each : encoders) slices.push_back(each.empty() ? Bytes() : std::move(each).finish());
  const std::uint64_t before = store::outcome_of(key.shard, tally);
  for (std::size_t slice = 0; slice < slices.size(); ++slice) tally.digest.add(slice, key.leg, slices[slice]);
  SharedBytes chunk = store::seal_sums(key, slices, tally, before);
  if (!chunk) return too_large();
  tally.bytes += chunk->size();
  return chunk;
}

// A leg with no particles is sealed at once, so openings may come from any way ahead. They are small.
SumHome::Account* SumHome::open(std::uint32_t leg) {
  const std::size_t ahead_max = std::max<std::size_t>(
      2 * open_legs_max, openings_bytes_max / (sizeof(Account) + 128 + job_.shards_per_member() / 8));
  if (leg < next_.leg || leg >= end_leg_ || leg - next_.leg >= ahead_max || is_balanced(leg)) return nullptr;
  Account& account = legs_[leg];
  account.opened.resize(job_.shards_per_member());
  return &account;
}

bool SumHome::is_balanced(std::uint32_t leg) const {
  const auto found = legs_.find(leg);
  return found != legs_.end() && found->second.openings == job_.shards_per_member() &&
         found->second.opening_marks + found->second.marks == 0;
}

Result<> SumHome::take(std::uint32_t leg, const SumMessage& message, std::size_t homes) {
  Account* account = open(leg);
  if (!account) return {};
  ++account->news;
  const std::uint32_t first_shard = job_.member_of_shard(next_.shard) * job_.shards_per_member();
  for (const auto [shard, marks] : message.openings) {
    if (shard - first_shard >= account->opened.size() || account->opened[shard - first_shard]) continue;
    account->opened[shard - first_shard] = true;
    ++account->openings;
    account->opening_marks += marks;
  }
  renew(*account, message.serial);
  if (message.serial != account->serial || !has_room_for(leg)) return {};
  const std::optional<sums::Entries> entries =
      message.entries.empty() ? sums::Entries() : sums::decode(message.entries);
  if (!entries || (!entries->empty() && entries->back().cell >= sums::Cells(job_).end())) return {};
  account->table.add(*entries);
  account->marks += message.marks;
  keep_within_memory(homes);
  cells_most_ = std::max(cells_most_, account->table.cells());
  if (cells_most_ > cells_max) return too_large();
  return {};
}

// Nodes learn late that the limit has fallen, so sums from a little beyond it are always taken. Shards that
// take turns know no limit, and the first runs through every leg. What is turned away will be counted again.
bool SumHome::has_room_for(std::uint32_t leg) const {
  if (leg - next_.leg < 2 * legs_with_room()) return true;
  std::size_t cells = 0;
  for (const auto& [number, account] : legs_) cells += account.table.cells();
  return cells < cells_max / 2;
}

void SumHome::keep_within_memory(std::size_t homes) {
  const auto loose_cells = [](const auto& entry) { return entry.second.table.loose_cells(); };
  std::size_t cells = 0;
  for (const auto& entry : legs_) cells += loose_cells(entry);
  if (cells > std::max(loose_cells_max / homes, cells_worth_packing))
    std::ranges::max_element(legs_, {}, loose_cells)->second.table.pack();
}

// A node may hear of a recount before the home does.
void SumHome::renew(Account& account, std::uint32_t serial) {
  serial_ = std::max(serial_, serial);
  if (serial <= account.serial) return;
  account.serial = serial;
  account.table = {};
  account.marks = 0;
}

void SumHome::hear(job::Recount recount) {
  serial_ = std::max(serial_, recount.serial);
  for (std::uint32_t nth = 0; nth < std::min(recount.legs, job::Recount::legs_max); ++nth)
    if (Account* account = open(recount.leg + nth)) renew(*account, recount.serial);
}

SumHome::Closed SumHome::close() {
  Closed closed{next_, std::move(legs_.extract(next_.leg).mapped().table)};
  ++next_.leg;
  return closed;
}

job::SumProgress SumHome::progress() const {
  std::uint32_t leg = next_.leg;
  while (is_balanced(leg)) ++leg;
  std::uint32_t legs = 0;
  while (legs < job::Recount::legs_max && leg + legs < end_leg_ && !is_balanced(leg + legs)) ++legs;
  return {next_.shard, leg < end_leg_ ? leg : job_.legs(), legs, legs_.contains(leg) ? legs_.at(leg).news : 0,
          serial_};
}

std::uint32_t SumHome::legs_with_room() const {
  return std::clamp<std::size_t>(cells_max / (cells_most_ + 1), job::open_legs_min + 1, open_legs_max);
}

std::uint32_t SumHome::leg_limit() const {
  return next_.leg + std::clamp(job_.plan.sum_legs, job::open_legs_min + 1, legs_with_room());
}

}  // namespace tidewright::ledger

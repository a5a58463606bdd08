#include "sim/trial/durability.hpp"

#include "control/inventory_feed.hpp"
#include "control/seed_pieces.hpp"
#include "store/log.hpp"
#include "store/paper_files.hpp"
#include "store/seeds.hpp"

namespace tidewright::sim {

void Durability::Cover::raise_to(const Cover& other) {
  *this = {std::max(drives, other.drives), std::max(hosts, other.hosts), std::max(zones, other.zones)};
}

void Durability::Cover::lower_to(const Cover& other) {
  *this = {std::min(drives, other.drives), std::min(hosts, other.hosts), std::min(zones, other.zones)};
}

void Durability::track(JobId id, const job::Job& outline) {
  jobs_.try_emplace(id,
                    Job{outline.shards(), outline.legs(), outline.copies, control::seed_pieces_of(outline)});
}

void Durability::on_new_coordinator() {
  for (auto& [id, job] : jobs_) job.best = {};
}

void Durability::damage(std::size_t index, const std::function<void(Drive&)>& harm) {
  take_stock();
  any_damage_ = true;
  const auto held = [&] {
    std::set<store::ChunkKey> keys = chunks_on(index, Kept::once_synced);
    keys.merge(deeds_on(index, Kept::once_synced));
    return keys;
  };
  // A scratch file that is never synced may hold a twin of a durable chunk, and hide its loss.
  const auto before = held(), durable_before = chunks_on(index);
  const Pages pages_before = pages_on(index, Kept::once_synced);
  harm(cluster_.machine(index).drive);
  const std::set<store::ChunkKey> spared = chunks_on(index);
  std::erase_if(seeds_held_[index], [&](const store::ChunkKey& key) { return !spared.contains(key); });
  if (!cluster_.machine(index).running()) return;
  Pages& pages = harmed_unnoticed_[index];
  std::ranges::set_difference(pages_before, pages_on(index, Kept::once_synced),
                              std::inserter(pages, pages.end()));
  std::ranges::set_difference(durable_before, spared,
                              std::inserter(unnoticed_[index], unnoticed_[index].end()));
  std::ranges::set_difference(before, held(), std::inserter(unnoticed_[index], unnoticed_[index].end()));
}

void Durability::on_death(std::size_t index) {
  if (!is_harmed_unnoticed(index)) return;
  take_stock();
  harmed_unnoticed_.erase(index);
  unnoticed_[index].clear();
}

// Between the calls of this the cover only grows, so no other instant is worth trying.
void Durability::take_stock() {
  Shelves shelves;
  for (std::size_t index = 0; index < cluster_.size(); ++index) {
    shelves.emplace_back();
    const std::set<store::ChunkKey> seeds_before = std::exchange(seeds_held_[index], {});
    each_chunk(index, Kept::durably, [&](const store::ChunkHeader& header, ByteView chunk) {
      shelves.back().insert(header.key);
      if (!store::holds_seeds(header.tally)) return;
      seeds_.try_emplace(header.key, chunk.begin(), chunk.end());
      seeds_held_[index].insert(header.key);
    });
    std::ranges::set_difference(seeds_before, seeds_held_[index],
                                std::inserter(seeds_removed_, seeds_removed_.end()));
    shelves.back().insert(unnoticed_[index].begin(), unnoticed_[index].end());
    shelves.back().merge(deeds_as_far_as_known(index));
  }
  std::set<store::ChunkKey> inputs;
  for (const auto& shelf : shelves) {
    for (const store::ChunkKey& key : shelf)
      if (key.shard == control::deed_shard || seeds_.contains(key)) inputs.insert(key);
  }
  for (const store::ChunkKey& key : inputs) best_of_inputs_[key].raise_to(cover_of(key, shelves));
  for (auto& [id, job] : jobs_) job.best.raise_to(cover_of(id, shelves, job.legs));
}

Durability::Cover Durability::best_cover(JobId id) {
  take_stock();
  return jobs_.at(id).best;
}

Durability::Cover Durability::cover(JobId id, std::uint32_t legs) const {
  Shelves shelves(cluster_.size());
  for (std::size_t index = 0; index < cluster_.size(); ++index) {
    shelves[index] = chunks_on(index);
  }
  return cover_of(id, shelves, legs);
}

Durability::Cover Durability::cover_of(JobId id, const Shelves& shelves, std::uint32_t legs) const {
  const Job& job = jobs_.at(id);
  Cover least{shelves.size(), shelves.size(), shelves.size()};
  for (std::uint32_t shard = 0; shard < job.shards; ++shard) {
    for (std::uint32_t leg = 0; leg < std::min(job.legs, legs); ++leg)
      least.lower_to(cover_of({id, shard, leg}, shelves));
  }
  return least;
}

Durability::Cover Durability::cover_of(store::ChunkKey key, const Shelves& shelves) const {
  std::size_t drives = 0;
  std::set<std::string_view> hosts, zones;
  for (std::size_t index = 0; index < shelves.size(); ++index) {
    if (!shelves[index].contains(key)) continue;
    ++drives;
    const node::Settings& settings = cluster_.settings(index);
    hosts.insert(settings.host);
    zones.insert(settings.zone.empty() ? settings.host : settings.zone);
  }
  return {drives, hosts.size(), zones.size()};
}

std::set<store::ChunkKey> Durability::inputs_of(JobId id) const {
  std::set<store::ChunkKey> keys{{id, control::deed_shard, 0}};
  for (std::uint32_t piece = 0; piece < jobs_.at(id).seed_pieces; ++piece)
    keys.insert({store::seeds_id(id), piece, 0});
  return keys;
}

std::size_t Durability::input_copies(JobId id) const {
  std::multiset<store::ChunkKey> held;
  for (std::size_t index = 0; index < cluster_.size(); ++index) held.merge(all_on(index));
  std::size_t fewest = cluster_.size();
  for (const store::ChunkKey& key : inputs_of(id)) fewest = std::min(fewest, held.count(key));
  return fewest;
}

Durability::Cover Durability::best_input_cover(JobId id) {
  take_stock();
  Cover least{cluster_.size(), cluster_.size(), cluster_.size()};
  for (const store::ChunkKey& key : inputs_of(id)) least.lower_to(best_of_inputs_[key]);
  return least;
}

std::multiset<store::ChunkKey> Durability::copies_as_far_as_known() const {
  std::multiset<store::ChunkKey> held;
  for (std::size_t index = 0; index < cluster_.size(); ++index) {
    std::set<store::ChunkKey> keys = all_on(index);
    keys.insert(unnoticed_[index].begin(), unnoticed_[index].end());
    keys.merge(deeds_as_far_as_known(index));
    held.merge(keys);
  }
  return held;
}

std::set<store::ChunkKey> Durability::results_of(JobId id) const {
  std::set<store::ChunkKey> keys;
  for (std::uint32_t shard = 0; shard < jobs_.at(id).shards; ++shard)
    for (std::uint32_t leg = 0; leg < jobs_.at(id).legs; ++leg) keys.insert({id, shard, leg});
  return keys;
}

std::set<store::ChunkKey> Durability::all_on(std::size_t index) const {
  std::set<store::ChunkKey> keys = chunks_on(index);
  keys.merge(deeds_on(index, Kept::durably));
  return keys;
}

std::set<store::ChunkKey> Durability::deeds_on(std::size_t index, Kept kept, Pages pages) const {
  pages.merge(pages_on(index, kept));
  std::set<store::ChunkKey> keys;
  for (const auto& [id, page] : pages)
    if (page == Page::definition && pages.contains({id, Page::record}))
      keys.insert({id, control::deed_shard, 0});
  return keys;
}

std::set<store::ChunkKey> Durability::deeds_as_far_as_known(std::size_t index) const {
  return deeds_on(index, Kept::durably, is_harmed_unnoticed(index) ? harmed_unnoticed_.at(index) : Pages());
}

Durability::Pages Durability::pages_on(std::size_t index, Kept kept) const {
  Pages pages;
  for (const auto& [name, file] : cluster_.machine(index).drive.files()) {
    const std::optional<JobId> id = store::deed_named_by(name);
    if (!id) continue;
    const Bytes bytes = kept == Kept::durably ? file.durable() : file.once_synced();
    const store::Deed deed = store::deed_file_in(bytes, *id, cluster_.settings(index).cluster_id).deed;
    if (!deed.definition.empty()) pages.insert({*id, Page::definition});
    if (!deed.record.empty()) pages.insert({*id, Page::record});
  }
  return pages;
}

bool Durability::put_seeds_back(const std::vector<std::size_t>& nodes, const std::vector<JobId>& deleted) {
  if (!any_damage_ && nodes.size() == cluster_.size()) return false;
  take_stock();
  auto lost = seeds_;
  std::erase_if(lost, [&](const auto& each) {
    return seeds_removed_.contains(each.first) ||
           std::ranges::count(deleted, store::seeds_id(each.first.job)) > 0;
  });
  for (const std::size_t index : nodes)
    for (const store::ChunkKey& key : chunks_on(index, Kept::once_synced)) lost.erase(key);
  Drive& drive = cluster_.machine(nodes.front()).drive;
  for (const auto& [key, chunk] : lost) {
    const std::string name = store::log_name(key.job, key.shard, true);
    TW_CHECK(drive.append(name, chunk) && drive.sync(name));
  }
  return !lost.empty();
}

std::set<store::ChunkKey> Durability::chunks_on(std::size_t index, Kept kept) const {
  std::set<store::ChunkKey> keys;
  each_chunk(index, kept, [&](const store::ChunkHeader& header, ByteView) { keys.insert(header.key); });
  return keys;
}

// It knows a chunk when it sees one, and nothing else of how the store lays out its files.
void Durability::each_chunk(std::size_t index, Kept kept,
                            const std::function<void(const store::ChunkHeader&, ByteView)>& visit) const {
  const ByteView signature = bytes_of(store::ChunkHeader::signature);
  for (const auto& [name, file] : cluster_.machine(index).drive.files()) {
    const Bytes bytes = kept == Kept::durably ? file.durable() : file.once_synced();
    for (ByteView rest = bytes;
         !(rest = {std::ranges::search(rest, signature).begin(), rest.end()}).empty();) {
      const std::optional<store::ChunkHeader> header = store::read_header(rest);
      const bool intact =
          header && header->bytes <= rest.size() && store::check_chunk(rest.first(header->bytes));
      if (intact) visit(*header, rest.first(header->bytes));
      rest = rest.subspan(intact ? header->bytes : 1);
    }
  }
}

}  // namespace tidewright::sim

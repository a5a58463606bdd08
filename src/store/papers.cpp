#include "store/papers.hpp"

#include <fmt/format.h>

namespace tidewright::store {
namespace {

constexpr std::uint64_t file_bytes_max = 64 * MiB;  // a sound one has a tenth of that at most
static_assert(file_bytes_max <= platform::Disk::unshared_bytes_max);
constexpr std::size_t unwritten_bytes_max = 16 * MiB;
constexpr std::size_t reads_max = 8;
constexpr std::size_t sector_bytes = 4 * KiB;
constexpr std::uint64_t burial_bytes_each_listing = 4 * KiB;  // that are reread, on average
// Papers may use the room that chunks leave free, but not the last of it.
constexpr std::uint64_t room_left_bytes = 16 * KiB;

struct Salvage {
  Bytes bytes;
  bool whole = true;
};
using Salvaged = std::function<void(Salvage)>;

// Sector by sector, leaving out what cannot be read. Strides grow, so a file that is all bad is soon done
// with.
void salvage(platform::Disk& disk, const std::string& name, std::uint64_t offset, std::uint64_t stride,
             const std::shared_ptr<Bytes>& got, const Salvaged& done) {
  if (offset >= file_bytes_max) return done({std::move(*got), false});
  disk.read(name, offset, sector_bytes, [=, &disk](Result<Bytes> sector) {
    if (!sector) return salvage(disk, name, offset + stride, 2 * stride, got, done);
    append(*got, *sector);
    const std::uint64_t next = sector->size() < sector_bytes ? file_bytes_max : offset + sector_bytes;
    salvage(disk, name, next, sector_bytes, got, done);
  });
}

void read_file(platform::Disk& disk, const std::string& name, const Salvaged& done) {
  disk.read(name, 0, file_bytes_max, [=, &disk](Result<Bytes> bytes) {
    if (bytes) return done({std::move(*bytes)});
    salvage(disk, name, 0, sector_bytes, std::make_shared<Bytes>(), done);
  });
}

Filed note_of(std::uint64_t ended) { return {.stamp = {.rank = Rank::deleted, .affirmed = ended}}; }

bool is_note(const Filed& filed) { return filed.stamp.rank == Rank::deleted; }

bool has_lost(const Filed& before, const Filed& now) {
  return (before.defined && !now.defined) || now.stamp.rank < before.stamp.rank;
}

}  // namespace

Papers::Papers(platform::Platform platform, Shelf& shelf, ClusterId cluster, Opening opening,
               std::function<void()> changed)
    : platform_(platform),
      shelf_(shelf),
      cluster_(cluster),
      seal_(burial_seal(cluster, opening)),
      changed_(std::move(changed)),
      later_(platform.clock) {}

void Papers::on_listing(const Log::Listing& listing) {
  std::set<JobId> there;
  burials_listed_size_ = 0;
  // A start leaves no mark of a back-up that 0.13.0 opened. So one that is here came with copied files, and
  // the notes of such a back-up have this cluster's seal.
  const std::string opening_mark = fmt::format("opened-{:016x}-", cluster_);
  bool has_foreign_notes = false;
  for (const auto& [name, size, edition] : listing) {
    if (name == burials_name) burials_listed_size_ = size;
    has_foreign_notes |= name.starts_with(opening_mark) && !name.ends_with(".sealed");
    const std::optional<JobId> named = deed_named_by(name);
    if (!named) continue;
    const JobId job = *named;
    there.insert(job);
    const auto known = sizes_.find(job);
    if (known == sizes_.end() || known->second != size || buried_.contains(job)) unread_.insert(job);
    if (!flawed_.contains(job)) continue;
    sizes_[job] = size;
    unread_.insert(job);
  }
  std::erase_if(sizes_, [&](const auto& file) { return !there.contains(file.first); });
  std::erase_if(flawed_, [&](JobId job) { return !there.contains(job); });
  const auto is_gone = [&](const auto& file) { return !there.contains(file.first) && !is_note(file.second); };
  if (std::erase_if(filed_, is_gone) > 0) changed_();
  for (const JobId job : unsure_)
    if (filed_.contains(job) && filed_.at(job).doubted) unwritten_.try_emplace(job);
  burials_unread_ |= burials_size_ != burials_listed_size_;
  burials_due_ = true;

  // One deed is read again each time, and the notes as their size allows, so that damage is found and mended.
  if (std::exchange(listed_, true)) {
    const auto turn = there.upper_bound(scrubbed_);
    scrubbed_ = turn == there.end() ? 0 : *turn;
    burials_credit_bytes_ += burial_bytes_each_listing;
    burials_unread_ |= burials_credit_bytes_ >= burials_listed_size_;
    burials_unread_ &= !has_foreign_notes;
    if (turn != there.end()) check(*turn);
  }
  next();
}

void Papers::check(JobId job) {
  if (!sizes_.contains(job)) return;
  unread_.insert(job);
  next();
}

// Damage comes in runs.
void Papers::check_all() {
  if (std::exchange(checking_all_, true)) return;
  for (const auto& [job, size] : sizes_) unread_.insert(job);
}

void Papers::set_disk_counts(bool counts) {
  if (std::exchange(disk_counts_, counts) == counts) return;
  for (auto& [job, filed] : filed_) {
    if (is_note(filed)) continue;
    filed.doubted = true;
    if (counts) unread_.insert(job);
  }
  next();
}

void Papers::file(JobId job, Deed deed) {
  if (loaded_ && deed.stamp.affirmed > ended(job)) pardon(job);
  std::size_t bytes = deed.bytes();
  for (const auto& [other, waiting] : unwritten_) bytes += other == job ? 0 : waiting.bytes();
  if (bytes > unwritten_bytes_max || deed.stamp.rank >= Rank::deleted) return;
  merge(unwritten_[job], std::move(deed));
  next();
}

void Papers::bury(JobId job, std::uint64_t affirmed) {
  if (filed_.contains(job)) affirmed = std::max(affirmed, filed_.at(job).stamp.affirmed);
  if (unwritten_.contains(job)) affirmed = std::max(affirmed, unwritten_.at(job).stamp.affirmed);
  const bool is_raised = affirmed > ended(job);
  // A pardon may be on its way to the disk, so the note is then written again behind it.
  if (pardons_.erase(job) == 0 && !buried_.insert(job).second && !is_raised) return;
  unrecorded_.insert(job);
  if (is_raised) ended_[job] = affirmed;
  if (ended(job) > 0) set(job, {});
  if (sizes_.contains(job)) unwanted_.insert(job);
  // Many come at once, and share a sync.
  if (!std::exchange(burials_due_, true)) later_([this] { next(); });
}

void Papers::pardon(JobId job) {
  if (!buried_.contains(job) || !pardons_.insert(job).second) return;
  burials_due_ = true;
  next();
}

void Papers::next() {
  while (!busy_ && listed_) {
    if (std::exchange(burials_unread_, false)) {
      load_burials();
    } else if (std::exchange(burials_due_, false)) {
      pardons_.empty() ? write_burials() : write_pardons();
    } else if (!unwanted_.empty()) {
      remove(unwanted_.extract(unwanted_.begin()).value());
    } else if (!unwritten_.empty() && loaded_) {
      auto waiting = unwritten_.extract(unwritten_.begin());
      write(waiting.key(), std::move(waiting.mapped()));
    } else if (!unread_.empty()) {
      load(unread_.extract(unread_.begin()).value());
    } else if (!std::exchange(loaded_, true)) {
      changed_();
    } else {
      checking_all_ = false;
      return;
    }
  }
}

void Papers::finish() {
  busy_ = false;
  next();
}

void Papers::load_burials() {
  const auto take = [this](ByteView bytes) {
    Affirmations read;
    std::set<JobId> found = burials_in(bytes, seal_, read);
    burials_size_ = bytes.size();
    const std::size_t unrecorded = unrecorded_.size();
    if (!burials_unsure_) unrecorded_.clear();
    std::ranges::set_difference(buried_, found, std::inserter(unrecorded_, unrecorded_.end()));
    for (const auto& [job, affirmed] : ended_)
      if (buried_.contains(job) && (!read.contains(job) || read.at(job) < affirmed)) unrecorded_.insert(job);
    burials_lost_ |= unrecorded_.size() > unrecorded;
    burials_due_ = true;
    const std::size_t before = buried_.size();
    buried_.merge(found);
    for (const auto& [job, affirmed] : read) {
      ended_[job] = std::max(ended(job), affirmed);
      if (buried_.contains(job)) set(job, {});
    }
    if (buried_.size() > before) changed_();
  };
  burials_credit_bytes_ = 0;
  burials_flawed_ &= burials_listed_size_ > 0;
  if (burials_listed_size_ == 0 && burials_size_.value_or(0) == 0) return take({});
  busy_ = true;
  platform_.disk.uncache(burials_name, 0, file_bytes_max);
  const auto on_read = [this, take](const Salvage& got) {
    // What cannot be read is noted again, but a file of which nothing can be read does not grow for ever.
    if (got.whole || !got.bytes.empty() || burials_listed_size_ < 2 * sector_bytes) take(got.bytes);
    burials_flawed_ = !got.whole && burials_listed_size_ > 0;
    if (burials_flawed_) burials_size_.reset();  // so the next listing has it read again
    finish();
  };
  if (std::exchange(has_synced_burials_, true)) return read_file(platform_.disk, burials_name, on_read);
  // An earlier process may have been killed between its write and its sync.
  platform_.disk.sync(burials_name, [this, on_read](const Result<>& synced) {
    burials_unsure_ |= !synced;
    read_file(platform_.disk, burials_name, [this, on_read, is_synced = bool(synced)](const Salvage& got) {
      if (!is_synced) unrecorded_.merge(burials_in(got.bytes, seal_));
      on_read(got);
    });
  });
}

// If this fails, the next listing has it tried again. Deleting goes on regardless, since that makes room.
void Papers::write_burials() {
  // Notes are tiny, and may use the room that is spared for etcd.
  if (unrecorded_.empty() || shelf_.log().failing() ||
      platform_.disk.all_free_bytes() < unrecorded_.size() * burial_bytes + room_left_bytes)
    return;
  Bytes lines = burial_lines(unrecorded_, seal_, ended_);
  const std::size_t bytes = lines.size();
  Affirmations written;
  for (const JobId job : unrecorded_) written[job] = ended(job);
  append(burials_name, std::move(lines), [this, bytes, written = std::move(written)](bool synced) {
    if (burials_size_) *burials_size_ += bytes;
    burials_unsure_ = !synced;
    for (const auto& [job, affirmed] : written)
      if (synced && affirmed == ended(job)) unrecorded_.erase(job);
    burials_lost_ &= !synced;
  });
}

// If this fails, the jobs stay buried, and the coordinator asks again.
void Papers::write_pardons() {
  burials_due_ = true;
  if (shelf_.log().failing()) return pardons_.clear();
  append(burials_name, pardon_lines(pardons_, seal_), [this, jobs = pardons_](bool synced) {
    for (const JobId job : jobs) {
      if (pardons_.erase(job) == 0 || !synced) continue;
      buried_.erase(job);
      unrecorded_.erase(job);
      unwanted_.erase(job);
      if (filed_.contains(job) && is_note(filed_.at(job))) filed_.erase(job);
    }
    changed_();
  });
}

void Papers::load(JobId job) {
  if (buried_.contains(job)) return remove(job);
  busy_ = true;
  const auto take = [this, job](const Salvage& got) {
    const DeedFile contents = deed_file_in(got.bytes, job, cluster_);
    if (contents.foreign && !sizes_.contains(job))
      platform_.log.warn("store: job {:016x} is another cluster's, and its files are left alone", job);
    if (got.whole) {
      sizes_[job] = got.bytes.size();
      flawed_.erase(job);
    } else {
      sizes_.try_emplace(job);
      flawed_.insert(job);
    }
    if (buried_.contains(job)) {  // during the read
      set(job, {});
      return finish();
    }
    Filed found = Filed::of(contents.deed);
    const bool is_news = !filed_.contains(job) || filed_.at(job) != found;
    if (filed_.contains(job) && has_lost(filed_.at(job), found)) check_all();
    found.doubted = found != Filed() && is_news && unsure_.contains(job);
    set(job, found);
    finish();
  };
  const auto read = [this, job, take](const Result<>& synced) {
    if (!synced) unsure_.insert(job);
    // The cache may still have pages whose sync failed in an earlier process.
    platform_.disk.uncache(deed_name(job), 0, file_bytes_max);
    read_file(platform_.disk, deed_name(job), take);
  };
  if (sizes_.contains(job) && !flawed_.contains(job)) return read({});
  platform_.disk.sync(deed_name(job), read);  // it may be a copy that someone has just put back
}

void Papers::write(JobId job, Deed deed) {
  if (buried_.contains(job)) return;
  const Filed filed = filed_.contains(job) ? filed_.at(job) : Filed();
  if (!filed.doubted) return add_pages(job, std::move(deed), filed);
  if (!disk_counts_ || !has_room(deed.bytes())) return;
  // No later sync saves what an earlier one failed to, so all that the file says is written again.
  busy_ = true;
  read_file(platform_.disk, deed_name(job), [this, job, deed = std::move(deed)](const Salvage& got) {
    Deed all = deed_file_in(got.bytes, job, cluster_).deed;
    merge(all, deed);
    busy_ = false;
    add_pages(job, std::move(all), {});
    next();
  });
}

void Papers::add_pages(JobId job, Deed deed, Filed filed) {
  Bytes pages = pages_to_add(std::move(deed), filed, job, cluster_);
  const std::uint64_t size = pages.size() + (sizes_.contains(job) ? sizes_.at(job) : 0);
  if (pages.empty() || size > file_bytes_max || !has_room(pages.size())) return;
  append(deed_name(job), std::move(pages), [this, job, filed, size](bool synced) {
    sizes_[job] = size;
    if (!synced) return void(unsure_.insert(job));
    unsure_.erase(job);
    flawed_.contains(job) ? check(job) : set(job, filed);
  });
}

void Papers::remove(JobId job) {
  busy_ = true;
  platform_.disk.remove(deed_name(job), [this, job](const Result<>&) {
    sizes_.erase(job);
    unsure_.erase(job);
    set(job, {});
    finish();
  });
}

void Papers::append(const std::string& name, Bytes bytes, std::function<void(bool)> done) {
  busy_ = true;
  const auto end = [this, done = std::move(done)](const Result<>& result) {
    done(result.has_value());
    if (!result) shelf_.note_failed_write(result.error());
    finish();
  };
  platform_.disk.append(name, SharedView(std::move(bytes)), [this, name, end](const Result<>& appended) {
    appended ? platform_.disk.sync(name, end) : end(appended);
  });
}

void Papers::set(JobId job, Filed filed) {
  if (buried_.contains(job) && sizes_.contains(job)) unwanted_.insert(job);
  filed.doubted |= filed != Filed() && !disk_counts_;
  if (buried_.contains(job) && ended(job) > 0) filed = note_of(ended(job));
  if (filed == (filed_.contains(job) ? filed_.at(job) : Filed())) return;
  filed_[job] = filed;
  if (filed == Filed()) filed_.erase(job);
  changed_();
}

bool Papers::has_room(std::size_t bytes) const {
  return !shelf_.log().failing() && platform_.disk.free_bytes() >= bytes + room_left_bytes;
}

void Papers::read(JobId job, std::function<void(Deed)> done) {
  if (!filed_.contains(job) || buried_.contains(job)) return later_([done = std::move(done)] { done({}); });
  if (reads_ >= reads_max) return;
  ++reads_;
  read_file(platform_.disk, deed_name(job), [this, job, done = std::move(done)](const Salvage& got) {
    --reads_;
    Deed deed = deed_file_in(got.bytes, job, cluster_).deed;
    if (filed_.contains(job) && filed_.at(job) != Filed::of(deed)) check(job);
    done(std::move(deed));
  });
}

}  // namespace tidewright::store

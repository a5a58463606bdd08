#include "deploy/move.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <list>
#include <map>
#include <set>

#include "client/enquirer.hpp"
#include "deploy/etcd/supervisor.hpp"
#include "deploy/folders.hpp"
#include "deploy/generation.hpp"
#include "deploy/opening.hpp"
#include "deploy/survey.hpp"
#include "platform/real/objects/disk_cache.hpp"
#include "platform/real/services.hpp"
#include "store/regroup.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using platform::ClusterFile;

struct Locks {
  platform::Descriptor among_machines;
  platform::FolderLock on_this_machine;
};

Result<Locks> lock(const fs::path& folder) {
  auto among_machines = platform::lock_against_other_machines(folder);
  TW_TRY(among_machines);
  auto on_this_machine = platform::lock_folder(folder, std::chrono::seconds(0));
  TW_TRY(on_this_machine);
  return Locks{std::move(*among_machines), std::move(*on_this_machine)};
}

bool has_other_links(const fs::path& path) {
  return fs::is_regular_file(fs::symlink_status(path)) && fs::hard_link_count(path) > 1;
}

// A back-up of hard links has the very lock that its cluster takes.
Result<> drop_linked_lock(const fs::path& folder) {
  if (!has_other_links(folder / "lock")) return {};
  const auto unused_here = platform::lock_folder(folder, std::chrono::seconds(0));
  TW_TRY(unused_here);
  if (::unlink((folder / "lock").c_str()) != 0) return platform::system_failure("remove", folder / "lock");
  return {};
}

// By its whole name, since a user's file may end as one of these does.
bool is_worthless(const fs::path& name) {
  if (name == "lock" || name == "spare.lock") return true;
  const std::string stem = name.stem();
  return (name.extension() == ".crash" || name.extension() == ".remade") && stem.size() == 16 &&
         stem.find_first_not_of("0123456789abcdef") == std::string::npos;
}

class LockedFolder final : public store::IdleFolder {
 public:
  LockedFolder(fs::path path, Locks locks) : path_(std::move(path)), locks_(std::move(locks)) {}

  std::string name() const override { return path_; }
  // Other copies are removed for what these two show, and a killed node or a `cp` may have left it unsynced.
  Result<std::vector<platform::Disk::File>> list() const override {
    TW_TRY(platform::sync_folder(path_));
    std::vector<platform::Disk::File> files;
    for (const fs::directory_entry& entry : fs::directory_iterator(path_))
      if (entry.is_regular_file()) files.push_back({entry.path().filename(), entry.file_size()});
    return files;
  }
  Result<Bytes> read(const std::string& file) const override {
    const Result<std::string> text = platform::read_text(path_ / file);
    TW_TRY(text);
    const platform::Descriptor same(::open((path_ / file).c_str(), O_RDONLY | O_CLOEXEC));
    if (!same || ::fsync(same.get()) != 0) return platform::system_failure("sync", path_ / file);
    const ByteView bytes = std::as_bytes(std::span(*text));
    return Bytes(bytes.begin(), bytes.end());
  }
  Result<> append(const std::string& file, ByteView bytes) override {
    if (has_other_links(path_ / file)) TW_TRY(platform::unshare(path_ / file));
    const platform::Descriptor out(
        ::open((path_ / file).c_str(), O_WRONLY | O_APPEND | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    if (!out || !platform::write_all(out.get(), bytes) || ::fsync(out.get()) != 0)
      return platform::system_failure("write", path_ / file);
    return platform::sync_folder(path_);
  }
  Result<> remove(const std::string& file) override {
    if (::unlink((path_ / file).c_str()) != 0) return platform::system_failure("remove", path_ / file);
    return platform::sync_folder(path_);
  }
  Result<> give(const std::string& file, IdleFolder& to, const std::string& as) override {
    if (::rename((path_ / file).c_str(), (fs::path(to.name()) / as).c_str()) != 0)
      return platform::system_failure("move", path_ / file);
    TW_TRY(platform::sync_folder(to.name()));
    return platform::sync_folder(path_);
  }

  // Nodes before 0.12.0 append to their papers in place, whatever other names those have. One that cannot be
  // read is done without.
  Result<> make_papers_own() {
    for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(path_), {})) {
      if (!store::is_paper(path.filename()) || !has_other_links(path)) continue;
      if (const Result<std::string> text = platform::read_text(path))
        TW_TRY(platform::write_private(path, *text));
    }
    return {};
  }

  // A node that no lock kept out finds its files by their paths, and so can sync nothing after this.
  Result<> begin_to_leave() {
    if (path_.extension() == leaving_suffix) return {};
    fs::path aside = path_;
    while (fs::exists(aside)) aside += leaving_suffix;
    if (::rename(path_.c_str(), aside.c_str()) != 0) return platform::system_failure("move", path_);
    path_ = aside;
    return platform::sync_folder(path_.parent_path());
  }

  // It stays if it holds anything that is not known to be worthless.
  void leave(const ClusterFile& cluster) {
    locks_ = Locks{platform::Descriptor(), {platform::Descriptor()}};
    platform::DiskCache::remove(path_ / "cache");
    ::rmdir((path_ / "cache").c_str());
    std::error_code ignored;
    fs::remove(generation_folder(path_, cluster), ignored);
    for (const fs::path& entry : std::vector<fs::path>(fs::directory_iterator(path_), {}))
      if (is_worthless(entry.filename())) ::unlink(entry.c_str());
    if (!is_data_folder(path_)) fs::remove(opening_mark(path_, cluster), ignored);
    ::rmdir(path_.c_str());
  }

 private:
  fs::path path_;
  Locks locks_;
};

Result<> check_stopped(const fs::path& cluster_file, const std::vector<std::string>& new_nodes) {
  const auto connection = client::Connection::open(cluster_file);
  TW_TRY(connection);
  const ClusterFile& cluster = (*connection)->cluster();
  std::set<std::string> known(new_nodes.begin(), new_nodes.end());
  known.insert(cluster.contacts.begin(), cluster.contacts.end());
  for (const ClusterFile::EtcdMember& member : cluster.etcd) known.insert(member.node);
  const std::vector<std::string> nodes(known.begin(), known.end());
  if (client::Enquirer(**connection).ask_each(nodes, control::ask::Locate{.own = true}).empty() &&
      !(*connection)->versions_at_odds())
    return {};
  return unavailable(
      "the cluster of " + cluster_file.string() +
      " is running: stop all its nodes first; or if this file and the folders are copies, give "
      "--backup");
}

Result<ClusterFile> load_private(const fs::path& file) {
  return check_private(file).and_then([&] { return ClusterFile::load(file); });
}

// What another move of this cluster wrote since: FILE if this is FILE.before, or FILE.before if that was
// moved itself. Nodes may have run with it, and marked their folders. A file with another opening is another
// cluster's, unless it has taken the very folders in `root`.
std::optional<std::pair<fs::path, ClusterFile>> successor_of(fs::path file, const ClusterFile& old,
                                                             const fs::path& root) {
  std::optional<std::pair<fs::path, ClusterFile>> last;
  while (file.extension() == ".before") file.replace_extension();
  for (; file.extension() != ".before" || fs::exists(file); file += ".before") {
    const Result<ClusterFile> later = load_private(file);
    if (!later || later->id() != old.id() || later->generation <= (last ? last->second : old).generation)
      continue;
    if (later->opening == old.opening || (!root.empty() && fs::exists(generation_folder(root, *later))))
      last = {file, *later};
  }
  return last;
}

// FILE.before, with as many more suffixes as it takes to overwrite no cluster's only keys. A file may go if
// it is the old one itself, or if `next` takes its cluster over.
fs::path place_for_old_file(fs::path place, const ClusterFile& old, const ClusterFile& next) {
  for (;;) {
    place += ".before";
    if (!fs::exists(place)) return place;
    const Result<ClusterFile> other = load_private(place);
    if (!other || other->id() != next.id()) continue;
    if (other->credentials.key == old.credentials.key ||
        (other->opening == next.opening && other->generation < next.generation && check_stopped(place, {})))
      return place;
  }
}

// The deletions that are to be in force once a back-up is opened. It changes nothing.
Result<store::Affirmations> deletions_of_backup(store::IdleFolders folders, const ClusterFile& old,
                                                Verdict verdict) {
  store::Affirmations all;
  for (const store::IdleFolder* folder : folders) {
    const Result<store::Affirmations> noted = deletions_in(folder->name(), old.id(), old.opening);
    TW_TRY(noted);
    store::merge(all, *noted);
  }
  Result<store::Affirmations> deleted = store::without_void(all, folders, old.id());
  TW_TRY(deleted);
  const Result<std::set<JobId>> disputed = store::stored_among(*deleted, folders, old.id());
  TW_TRY(disputed);
  if (!disputed->empty() && !verdict.keep && !verdict.drop) {
    return bad_input(fmt::format(
        "the back-up holds results of jobs that it also notes as deleted, either during the copying, or "
        "earlier and while a node was away: {:016x}; give --keep to keep them, or --drop to erase them",
        fmt::join(*disputed, ", ")));
  }
  for (const JobId job : *disputed) {
    fmt::print(stderr, "tidewright: job {:016x} is in the back-up, but was deleted: {} it\n", job,
               verdict.keep ? "keeping" : "dropping");
    if (verdict.keep) deleted->erase(job);
  }
  return deleted;
}

// Raises the file's generation above every folder's.
Result<> deal_folders(const fs::path& root, const Move& move, const ClusterFile& old, ClusterFile& cluster) {
  const bool is_backup = move.is_backup;
  const Result<std::vector<fs::path>> surveyed = survey(root, cluster.nodes, old);
  TW_TRY(surveyed);
  const std::vector<fs::path>& paths = *surveyed;

  platform::allow_many_descriptors();
  std::map<std::size_t, LockedFolder> folders;
  const auto take = [&](std::size_t index) -> Result<> {
    if (folders.contains(index)) return {};
    TW_TRY(claim_folder(paths[index], check_data_folder));
    if (is_backup) TW_TRY(drop_linked_lock(paths[index]));
    Result<Locks> locks = lock(paths[index]);
    TW_TRY(locks);
    if (!is_backup) TW_TRY(check_same_opening(paths[index], old));
    const Result<std::int64_t> served = generation_of(paths[index], cluster);
    TW_TRY(served);
    cluster.generation = std::max(cluster.generation, *served + 1);
    folders.try_emplace(index, paths[index], std::move(*locks));
    return {};
  };
  // New folders are made only once nothing can be refused.
  std::vector<store::IdleFolder*> all;
  Result<store::Affirmations> deleted;
  for (const bool with_new_ones : {false, true}) {
    all.clear();
    for (std::size_t index = 0; index < paths.size(); ++index) {
      if (!with_new_ones && !fs::exists(paths[index])) continue;
      TW_TRY(take(index));
      all.push_back(&folders.at(index));
    }
    if (!with_new_ones) TW_TRY(store::check_papers(all, old.id(), old.opening));
    if (!with_new_ones && is_backup) TW_TRY(deleted = deletions_of_backup(all, old, move.verdict));
  }
  for (auto& [index, folder] : folders) TW_TRY(folder.make_papers_own());

  const Result<std::int64_t> last = generation_of(root, cluster);
  TW_TRY(last);
  cluster.generation = std::max(cluster.generation, *last + 1);
  TW_TRY(enter_generation(root, cluster));
  for (const fs::path& path : paths) {
    TW_TRY(enter_generation(path, cluster));
    TW_TRY(is_backup ? take_over(path, cluster, *deleted) : mark_opening(path, cluster));
  }
  for (std::size_t index = cluster.nodes; index < all.size(); ++index)
    TW_TRY(folders.at(index).begin_to_leave());
  TW_TRY(store::regroup(std::span(all).first(cluster.nodes), std::span(all).subspan(cluster.nodes),
                        cluster.id(), cluster.opening));
  for (std::size_t index = cluster.nodes; index < all.size(); ++index) folders.at(index).leave(cluster);
  return {};
}

}  // namespace

Result<ClusterFile> open_folders(const std::vector<fs::path>& data_folders, const ClusterFile& old,
                                 Verdict verdict) {
  platform::allow_many_descriptors();
  std::list<LockedFolder> folders;
  std::vector<store::IdleFolder*> all;
  for (const fs::path& path : data_folders) {
    TW_TRY(drop_linked_lock(path));
    Result<Locks> locks = lock(path);
    TW_TRY(locks);
    all.push_back(&folders.emplace_back(path, std::move(*locks)));
  }
  TW_TRY(store::check_papers(all, old.id(), old.opening));
  const Result<store::Affirmations> deleted = deletions_of_backup(all, old, verdict);
  TW_TRY(deleted);
  Result<ClusterFile> next = old.moved(old.etcd, 0);
  TW_TRY(next);
  next->opening = next->credentials.cluster_id();
  for (LockedFolder& folder : folders) {
    const Result<std::int64_t> served = generation_of(folder.name(), old);
    TW_TRY(served);
    next->generation = std::max(next->generation, *served + 1);
  }
  for (LockedFolder& folder : folders) {
    TW_TRY(folder.make_papers_own());
    TW_TRY(enter_generation(folder.name(), *next));
    TW_TRY(take_over(folder.name(), *next, *deleted));
  }
  TW_TRY(store::list_disks(all, next->id(), next->opening));
  return next;
}

// The new file is written last. Until then nobody has its keys, so no node starts on folders that are half
// dealt.
Result<> move_cluster(const Move& move) {
  const Result<ClusterFile> old = load_private(move.cluster_file);
  TW_TRY(old);
  if (old->credentials.read_only) return tl::unexpected(control::may_only_read());
  if (old->etcd.front().node.empty())
    return bad_input(
        move.is_backup
            ? "this is a back-up of a cluster of `up`: open it with `up --backup`"
            : "this is a cluster of `up`, which needs no move: copy its folder, and run `up` on that");
  Result<ClusterFile> next = etcd_beside(move.etcd_nodes).and_then([&](auto etcd) {
    return old->moved(std::move(etcd), move.nodes);
  });
  TW_TRY(next);
  if (move.nodes < move.etcd_nodes.size()) return bad_input("--nodes counts all nodes, with those of --etcd");
  if (!move.data.empty() && (!fs::is_directory(move.data) || is_data_folder(move.data)))
    return bad_input("--data " + move.data.string() +
                     ": give the folder that holds all the nodes' data folders");
  if (move.is_backup && move.data.empty())
    return bad_input(
        "--backup needs --data, or the nodes would erase a job that was deleted during the copying: put the "
        "copies of the data folders in one folder, and give that");
  if (!move.is_backup) TW_TRY(check_stopped(move.cluster_file, move.etcd_nodes));

  const fs::path file = fs::canonical(move.cluster_file);
  ClusterFile last_served = *old;
  if (const auto successor = successor_of(file, *old, move.data)) {
    const auto& [its_file, later] = *successor;
    if (!move.is_backup) TW_TRY(check_stopped(its_file, move.etcd_nodes));
    next->generation = later.generation + 1;
    next->opening = later.opening;
    if (later.opening != old->opening) last_served = later;  // this file is from before that opening
  }
  if (move.is_backup) next->opening = next->credentials.cluster_id();
  if (::access(file.parent_path().c_str(), W_OK) != 0)
    return bad_input(platform::system_failure("write in", file.parent_path()).value().message +
                     "; `move` replaces the cluster file, so copy that to a folder of your own");
  const auto write_files = [&]() -> Result<> {
    const fs::path before = place_for_old_file(file, *old, *next);
    TW_TRY(old->write(before));
    if (before.stem() != file.filename())
      fmt::print(stderr, "tidewright: {}.before may be in use, so the old file is kept as {}\n",
                 file.string(), before.string());
    return next->write(file);
  };
  if (move.data.empty()) return write_files();
  const Result<fs::path> root = claim_folder(move.data);
  if (move.is_backup) TW_TRY(root.and_then(drop_linked_lock));
  const Result<Locks> locks = root.and_then(lock);
  TW_TRY(locks);
  TW_TRY(deal_folders(*root, move, last_served, *next));
  return write_files();
}

}  // namespace tidewright::deploy

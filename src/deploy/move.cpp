#include "deploy/move.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <deque>
#include <set>

#include "client/enquirer.hpp"
#include "deploy/etcd/supervisor.hpp"
#include "deploy/folders.hpp"
#include "deploy/generation.hpp"
#include "platform/real/objects/disk_cache.hpp"
#include "platform/real/services.hpp"
#include "store/log.hpp"
#include "store/paper_files.hpp"
#include "store/regroup.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using platform::ClusterFile;

constexpr const char* leaving_suffix = ".emptied";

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
  Result<std::vector<platform::Disk::File>> list() const override {
    std::vector<platform::Disk::File> files;
    for (const fs::directory_entry& entry : fs::directory_iterator(path_))
      if (entry.is_regular_file()) files.push_back({entry.path().filename(), entry.file_size()});
    return files;
  }
  Result<Bytes> read(const std::string& file) const override {
    const Result<std::string> text = platform::read_text(path_ / file);
    TW_TRY(text);
    const ByteView bytes = std::as_bytes(std::span(*text));
    return Bytes(bytes.begin(), bytes.end());
  }
  Result<> append(const std::string& file, ByteView bytes) override {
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
    ::rmdir(path_.c_str());
  }

 private:
  fs::path path_;
  Locks locks_;
};

bool is_data_folder(const fs::path& folder) {
  return fs::is_directory(folder) && folder.filename() != "lost+found" &&
         std::any_of(fs::directory_iterator(folder), {}, [](const fs::path& entry) {
           const std::string name = entry.filename();
           return store::format_named_by(name) || store::job_named_by(name) || store::deed_named_by(name) ||
                  name == store::burials_name;
         });
}

Result<> check_stopped(const fs::path& cluster_file) {
  const auto connection = client::Connection::open(cluster_file);
  TW_TRY(connection);
  std::vector<std::string> nodes;
  for (const ClusterFile::EtcdMember& member : (*connection)->cluster().etcd) nodes.push_back(member.node);
  if (client::Enquirer(**connection).ask_each(nodes, control::ask::Locate{.own = true}).empty()) return {};
  return unavailable(
      "the cluster of " + cluster_file.string() +
      " is running: stop all its nodes first; or if this file and the folders are copies, give "
      "--backup");
}

// 0.4.0 wrote no label for etcd's data, and no deeds.
Result<> check_has_deeds(const fs::path& data) {
  if (!fs::exists(data / "etcd/data/member") || fs::exists(data / "etcd/data/label")) return {};
  return bad_input(data.string() +
                   " is of Tidewright 0.4.0, whose jobs are only in etcd: start the cluster once at its old "
                   "addresses, with this version, and then move it");
}

// Raises the file's generation above every folder's.
Result<> deal_folders(const fs::path& root, ClusterFile& cluster) {
  std::vector<fs::path> paths(cluster.nodes);
  for (std::size_t node = 0; node < paths.size(); ++node) paths[node] = root / std::to_string(node);
  std::set<fs::path> others(fs::directory_iterator(root), {});
  for (const fs::path& path : paths) others.erase(path);
  std::ranges::copy_if(others, std::back_inserter(paths), [](const fs::path& path) {
    return is_data_folder(path) || (fs::is_directory(path) && path.extension() == leaving_suffix);
  });

  platform::allow_many_descriptors();
  std::deque<LockedFolder> folders;
  std::vector<store::IdleFolder*> all;
  for (const fs::path& path : paths) {
    TW_TRY(claim_folder(path, check_data_folder));
    TW_TRY(check_has_deeds(path));
    Result<Locks> locks = lock(path);
    TW_TRY(locks);
    const Result<std::int64_t> served = generation_of(path, cluster);
    TW_TRY(served);
    cluster.generation = std::max(cluster.generation, *served + 1);
    all.push_back(&folders.emplace_back(path, std::move(*locks)));
  }
  TW_TRY(store::check_owner(all, cluster.id()));

  const Result<std::int64_t> last = generation_of(root, cluster);
  TW_TRY(last);
  cluster.generation = std::max(cluster.generation, *last + 1);
  TW_TRY(enter_generation(root, cluster));
  for (const fs::path& path : paths) TW_TRY(enter_generation(path, cluster));
  for (std::size_t index = cluster.nodes; index < all.size(); ++index)
    TW_TRY(folders[index].begin_to_leave());
  TW_TRY(store::regroup(std::span(all).first(cluster.nodes), std::span(all).subspan(cluster.nodes),
                        cluster.id()));
  for (std::size_t index = cluster.nodes; index < all.size(); ++index) folders[index].leave(cluster);
  return {};
}

}  // namespace

// The new file is written last. Until then nobody has its keys, so no node starts on folders that are half
// dealt.
Result<> move_cluster(const Move& move) {
  TW_TRY(check_private(move.cluster_file));
  const Result<ClusterFile> old = ClusterFile::load(move.cluster_file);
  TW_TRY(old);
  if (old->credentials.read_only) return tl::unexpected(control::may_only_read());
  if (old->etcd.front().node.empty())
    return bad_input("this is a cluster of `up`, which needs no move: copy its folder, and run `up` on that");
  Result<ClusterFile> next = etcd_beside(move.etcd_nodes).and_then([&](auto etcd) {
    return old->moved(std::move(etcd), move.nodes);
  });
  TW_TRY(next);
  if (move.nodes < move.etcd_nodes.size()) return bad_input("--nodes counts all nodes, with those of --etcd");
  if (!move.data.empty() && (!fs::is_directory(move.data) || is_data_folder(move.data)))
    return bad_input("--data " + move.data.string() +
                     ": give the folder that holds all the nodes' data folders");
  if (!move.is_backup) TW_TRY(check_stopped(move.cluster_file));

  const fs::path file = fs::canonical(move.cluster_file);
  const auto write_files = [&]() -> Result<> {
    TW_TRY(old->write(file.string() + ".before"));
    return next->write(file);
  };
  if (move.data.empty()) return write_files();
  const Result<fs::path> root = claim_folder(move.data);
  const Result<Locks> locks = root.and_then(lock);
  TW_TRY(locks);
  TW_TRY(deal_folders(*root, *next));
  return write_files();
}

}  // namespace tidewright::deploy

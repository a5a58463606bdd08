#include "deploy/etcd/headroom.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <charconv>
#include <condition_variable>
#include <mutex>

#include "base/threads.hpp"
#include "deploy/etcd/admin.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Folders = std::map<std::size_t, fs::path>;

constexpr auto while_roomy = 1000ms, while_full = 200ms;  // between looks
constexpr std::uint64_t snapshot_bytes = 512 * KiB;       // with what a file system wants free to make a file
// For each member, until there is room again. A program that takes all it can must not get the whole reserve.
constexpr std::uint64_t yielded_bytes_max = 4 * MiB;
constexpr std::uint64_t entries_ahead_min = 32, looks_ahead = 5;

// False if it was told to stop.
bool rest(const std::stop_token& stop, std::chrono::milliseconds time) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, time, [&] { return stop.stop_requested(); });
}

bool has_less_free(const Folders& folders, std::uint64_t bytes_each) {
  return std::ranges::any_of(folders, [&](const auto& each) {
    std::error_code error;
    const fs::space_info space = fs::space(each.second, error);
    return !error && space.capacity > 0 && space.available < bytes_each * folders.size();
  });
}

// Their names are TERM-INDEX.snap.
std::uint64_t last_snapshot_in(const fs::path& data) {
  std::uint64_t last = 0;
  std::error_code error;
  for (fs::directory_iterator at(data / "member/snap", error), end; !error && at != end;
       at.increment(error)) {
    if (at->path().extension() != ".snap") continue;
    const std::string name = at->path().stem();
    std::uint64_t index = 0;
    std::from_chars(name.data() + (name.find('-') + 1), name.data() + name.size(), index, 16);
    last = std::max(last, index);
  }
  return last;
}

void outlast_full_disk(const platform::ClusterFile& cluster, const Folders& folders,
                       const std::stop_token& stop) {
  // One process is enough. Where there are no locks, all do it.
  const platform::Descriptor turn(::open((folders.begin()->second / "log").c_str(), O_RDONLY | O_CLOEXEC));
  if (turn && ::flock(turn.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) return;
  platform::EventLoop loop;
  EtcdAdmin admin(loop, cluster);
  const std::stop_callback on_stop(stop, [&] { loop.stop(); });
  std::map<std::size_t, std::uint64_t> last_index, yielded;
  do {
    for (const auto& [member, folder] : folders) {
      if (!has_less_free(folders, snapshot_bytes)) break;
      const auto status = admin.status(member);
      if (!status) continue;
      const std::uint64_t before = std::exchange(last_index[member], status->index);
      const std::uint64_t pace = before == 0 ? 0 : status->index - std::min(before, status->index);
      const std::uint64_t due = last_snapshot_in(folder / "data") + entries_between_snapshots;
      if (status->index + entries_ahead_min + looks_ahead * pace < due) continue;
      if (yielded[member] >= yielded_bytes_max) continue;
      yield_room(folder / "reserve", folder / "data", snapshot_bytes);
      yielded[member] += snapshot_bytes;
    }
  } while (rest(stop, while_full) && has_less_free(folders, yielded_bytes_max));
}

}  // namespace

std::jthread keep_headroom(platform::ClusterFile cluster, Folders folders) {
  return try_thread(
      [cluster = std::move(cluster), folders = std::move(folders)](const std::stop_token& stop) {
        while (rest(stop, while_roomy)) {
          for (const auto& [member, folder] : folders) claim_room_for_database(folder / "data");
          try {
            if (has_less_free(folders, snapshot_bytes)) outlast_full_disk(cluster, folders, stop);
          } catch (const std::runtime_error&) {
            continue;  // there are no descriptors for a loop just now
          }
        }
      });
}

}  // namespace tidewright::deploy

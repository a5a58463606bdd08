#include "export/scribe.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include "base/threads.hpp"
#include "base/wire.hpp"
#include "export/bucket_draft.hpp"
#include "export/zarr_store.hpp"
#include "platform/objects.hpp"

namespace tidewright::exports {
namespace {

constexpr std::size_t outcomes_kept = 64;
constexpr std::uint64_t row_bytes_max = 32 * MiB;
constexpr std::size_t tasks_max = 4;
constexpr std::ptrdiff_t tasks_of_a_folder_max = 2;  // so that trying again there leaves room for others
constexpr int patiences_until_hung = 12;
constexpr std::chrono::seconds unasked_max{10};  // a client asks for its part many times a second
constexpr std::chrono::seconds reconnection_max{1};
constexpr std::uint64_t spare_descriptors_min = 32;

// A part is read by a client, whose connections would take the node's last descriptors. The node could then
// serve no other writer, and all would wait for each other until they gave up.
Result<> check_descriptors() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const auto used =
      static_cast<std::uint64_t>(std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")));
  if (used + spare_descriptors_min <= limit.rlim_cur) return {};
  return unavailable(
      fmt::format("it has {} of {} descriptors open; raise its `ulimit -n`, or export without --parallel",
                  used, limit.rlim_cur));
}

// The store is in a draft, which lies beside its destination.
std::filesystem::path folder_of(const std::filesystem::path& store) {
  return store.parent_path().parent_path();
}

Result<> check_in_sight(const std::string& store) {
  if (!platform::is_in_bucket(store)) {
    std::error_code error;
    if (std::filesystem::is_directory(store, error)) return {};
    if (error && error != std::errc::no_such_file_or_directory)
      return failure(fmt::format("it cannot see {}: {}", store, error.message()));
    return failure(fmt::format("it cannot see {}; export to a folder that the nodes share", store));
  }
  const Result<bool> is_open = BucketDraft::with_content(store).is_open();
  TW_TRY(is_open);
  if (*is_open) return {};
  return failure(fmt::format("it cannot see {}; give the nodes the same endpoint as this command", store));
}

Result<Tally> write_part(const Scribe::Opener& open, const Part& part, const std::function<bool()>& must_stop,
                         const OnTurn& on_turn) {
  on_turn(true);
  TW_TRY(check_in_sight(part.store));
  on_turn(false);
  if (must_stop()) return unavailable("it is stopping");
  TW_TRY(check_descriptors());
  const auto readable = open(part.job);
  TW_TRY(readable);
  const job::Selection* selection = part.selection ? &*part.selection : nullptr;
  if (selection != nullptr && !selection->lies_within(readable->job))
    return failure("it was asked for a selection that the job does not have");
  const Layout layout(readable->job, part.range, selection);
  if (part.range.first >= part.range.end || part.range.end > readable->job.trajectories() ||
      part.bands.first >= part.bands.end || part.bands.end > layout.bands()) {
    return failure("it was asked for trajectories that the job does not have");
  }
  TW_TRY(check_fits_a_node(layout));
  const ZarrStore store(part.store, layout);
  const job::TrackSource source = [&](job::TrajectoryRange range, const job::TrackSink& sink) {
    return selection != nullptr ? readable->selected(*selection)({0, selection->trajectories.size()}, sink)
                                : readable->source(range, sink);
  };
  const Result<Tally> tally =
      for_each_band(readable->job, layout, source, part.bands, false, [&](const Band& band) -> Result<> {
        if (must_stop()) return unavailable("it is stopping");
        on_turn(true);
        Result<> written = store.write(band);
        on_turn(false);
        return written;
      });
  on_turn(true);  // even after a failure, the store waits for the writes that are under way
  TW_TRY(tally);
  return store.flush().and_then([&] { return tally; });
}

// It runs a client's code, which throws for lack of memory or descriptors. That must not end the node.
Result<Tally> try_write_part(const Scribe::Opener& open, const Scribe::ErrandRunner& run_errand,
                             const Part& part, const std::stop_token& stop, const OnTurn& on_turn,
                             const std::function<bool()>& is_abandoned) {
  try {
    if (part.errand.empty())
      return write_part(
          open, part, [&] { return stop.stop_requested() || is_abandoned(); }, on_turn);
    TW_TRY(check_descriptors());
    return run_errand(part, stop, on_turn).map([] { return Tally(); });
  } catch (const Error& error) {
    return tl::unexpected(error);
  } catch (const std::bad_alloc&) {
    return unavailable("it is out of memory");
  } catch (const std::exception& error) {
    return unavailable(error.what());
  }
}

}  // namespace

Result<> check_fits_a_node(const Layout& layout) {
  const std::uint64_t row_bytes = layout.obs * (sizeof(double) + layout.record_bytes);
  if (row_bytes <= row_bytes_max) return {};
  return bad_input(
      fmt::format("--parallel: a trajectory's {} records take {} MiB, and a node may hold {}; select fewer "
                  "with --time, or export without --parallel",
                  layout.obs, divide_up(row_bytes, MiB), row_bytes_max / MiB));
}

struct Scribe::Progress {
  using Clock = std::chrono::steady_clock;

  std::atomic<Clock::time_point> turned = Clock::now();
  std::atomic<bool> is_at_disk = false;
  std::atomic<Clock::time_point> wanted_until = Clock::now() + unasked_max;
  std::atomic<bool> was_abandoned = false;  // it stopped for want of a client, and may be begun again

  Clock::duration idle() const { return Clock::now() - turned.load(); }
};

Scribe::Scribe(platform::Network& network, Opener open, std::chrono::milliseconds patience,
               ErrandRunner run_errand)
    : network_(network), open_(std::move(open)), run_errand_(std::move(run_errand)), patience_(patience) {
  network.listen(platform::Channel::exports, *this);
}

Scribe::~Scribe() {
  for (Task& task : in_hand_) task.thread.request_stop();
  for (Task& task : in_hand_) {
    while (task.thread.joinable() && task.outcome.wait_for(patience_ / 8) != std::future_status::ready)
      if (task.progress->is_at_disk && task.progress->idle() > patience_) task.thread.detach();
  }
}

void Scribe::on_frame(platform::Peer from, ByteView frame) {
  const std::optional<Part> part = wire::decode<Part>(frame);
  if (!part || (!part->errand.empty() && !run_errand_)) return;
  collect();
  for (Task& task : in_hand_) {
    if (task.ticket != part->ticket) continue;
    task.client = from;
    task.progress->wanted_until = Progress::Clock::now() + unasked_max;
  }
  Outcome outcome{part->ticket};
  if (const auto known = std::ranges::find(recent_, part->ticket, &Outcome::ticket); known != recent_.end())
    outcome = *known;
  else if (const Result<bool> may = may_begin(*part); !may)
    outcome.result = may.error();
  else if (*may)
    begin(*part, from);
  network_.send(from, platform::Channel::exports, wire::encode(outcome));
}

void Scribe::on_broken(platform::Peer peer) {
  for (const Task& task : in_hand_)
    if (task.client == peer) task.progress->wanted_until = Progress::Clock::now() + reconnection_max;
}

// Fails if the part would wait for other exports' writes that may never end.
Result<bool> Scribe::may_begin(const Part& part) const {
  // The client can run an errand itself, if only the nodes have lost its place.
  if (!part.errand.empty() && std::ranges::any_of(in_hand_, [&](const Task& task) {
        return task.store == part.store && task.progress->is_at_disk &&
               task.progress->idle() >= patiences_until_hung * patience_;
      }))
    return unavailable(fmt::format("{} does not answer", folder_of(part.store).string()));
  if (std::ranges::any_of(in_hand_, [&](const Task& task) {
        return task.store == part.store || task.progress->idle() < patience_;
      }))
    return false;
  const auto is_beside = [&](const Task& task) { return folder_of(task.store) == folder_of(part.store); };
  if (in_hand_.size() < tasks_max && std::ranges::count_if(in_hand_, is_beside) < tasks_of_a_folder_max)
    return true;
  if (std::ranges::any_of(in_hand_, [&](const Task& task) {
        return task.progress->idle() < patiences_until_hung * patience_;
      }))
    return false;
  return unavailable(fmt::format(
      "{} earlier exports hang, such as one to {}; mend that file system, or export without --parallel",
      in_hand_.size(), folder_of(in_hand_.front().store).string()));
}

void Scribe::begin(const Part& part, platform::Peer client) {
  const auto progress = std::make_shared<Progress>();
  std::packaged_task<Outcome(std::stop_token)> work(
      [open = open_, run_errand = run_errand_, part, progress](const std::stop_token& stop) {
        const auto on_turn = [&](bool to_disk) {
          progress->turned = Progress::Clock::now();
          progress->is_at_disk = to_disk;
        };
        const Result<Tally> tally = try_write_part(open, run_errand, part, stop, on_turn, [&] {
          return progress->was_abandoned = Progress::Clock::now() > progress->wanted_until.load();
        });
        return tally ? Outcome{part.ticket, *tally} : Outcome{part.ticket, tally.error()};
      });
  Task task{part.ticket, client, part.store, progress, work.get_future(), try_thread(std::move(work))};
  if (task.thread.joinable()) in_hand_.push_back(std::move(task));  // or else the client will ask again
}

void Scribe::collect() {
  in_hand_.remove_if([&](Task& task) {
    if (task.outcome.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
    if (!task.progress->was_abandoned) recent_.push_back(task.outcome.get());
    if (recent_.size() > outcomes_kept) recent_.pop_front();
    return true;
  });
}

}  // namespace tidewright::exports

#include "export/scribe.hpp"

#include <fmt/format.h>

#include "base/threads.hpp"
#include "base/wire.hpp"
#include "export/zarr_store.hpp"

namespace tidewright::exports {
namespace {

constexpr std::size_t outcomes_kept = 64;
constexpr std::uint64_t row_bytes_max = 32 * MiB;

Result<Tally> write_part(const Scribe::Opener& open, const Part& part, const std::stop_token& stop) {
  if (std::error_code ignored; !std::filesystem::is_directory(part.store, ignored)) {
    return failure(fmt::format("it cannot see {}; export to a folder that the nodes share", part.store));
  }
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
  return for_each_band(readable->job, layout, source, part.bands, false, [&](const Band& band) -> Result<> {
    if (stop.stop_requested()) return unavailable("it is stopping");
    return store.write(band);
  });
}

// It runs a client's code, which throws for lack of memory or descriptors. That must not end the node.
Result<Tally> try_write_part(const Scribe::Opener& open, const Part& part, const std::stop_token& stop) {
  try {
    return write_part(open, part, stop);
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

Scribe::Scribe(platform::Network& network, Opener open) : network_(network), open_(std::move(open)) {
  network.listen(platform::Channel::exports, *this);
}

void Scribe::on_frame(platform::Peer from, ByteView frame) {
  const std::optional<Part> part = wire::decode<Part>(frame);
  if (!part) return;
  collect();
  const auto known = std::ranges::find(recent_, part->ticket, &Outcome::ticket);
  network_.send(from, platform::Channel::exports,
                wire::encode(known == recent_.end() ? Outcome{part->ticket} : *known));
  if (known != recent_.end() || in_hand_.valid()) return;

  std::packaged_task<Outcome(std::stop_token)> task([this, part](const std::stop_token& stop) {
    const Result<Tally> tally = try_write_part(open_, *part, stop);
    return tally ? Outcome{part->ticket, *tally} : Outcome{part->ticket, tally.error()};
  });
  in_hand_ = task.get_future();
  thread_ = try_thread(std::move(task));
  if (!thread_.joinable()) in_hand_ = {};  // the client will ask again
}

void Scribe::collect() {
  if (!in_hand_.valid() || in_hand_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
  recent_.push_back(in_hand_.get());
  if (recent_.size() > outcomes_kept) recent_.pop_front();
}

}  // namespace tidewright::exports

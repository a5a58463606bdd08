#include "client/room.hpp"

#include <fmt/format.h>

#include "client/packed_size.hpp"
#include "physics/result_size.hpp"

namespace tidewright::client {
namespace {

using namespace std::chrono_literals;

std::string size_text(double bytes) {
  return bytes < 10.0 * GiB ? fmt::format("{:.0f} MiB", bytes / MiB) : fmt::format("{:.1f} GiB", bytes / GiB);
}

// A job that a small sample puts within this share of the room is taken without the dearer samples. Those
// could refuse it only if the small one had missed several times as many lasting particles as it found.
constexpr double plainly_fitting_share = 0.25;

// A sample reads much wind for few steps, and could take longer than the job itself.
std::chrono::duration<double> sampling_time(const job::Job& job) {
  constexpr double steps_for_each_second = 5e9;
  if (job.field.flow != field::Flow::files) return 20s;
  const double steps = static_cast<double>(job.trajectories()) * job.timeline.steps;
  return 1s * std::clamp(steps / steps_for_each_second, 2.0, 20.0);
}

struct Estimate {
  double least = 0, packed = 0;  // bytes of one copy
  bool is_whole = false;
};

// The packing comes first, since it says how far the sample must go to pass the room.
Estimate estimate(const job::Submission& submission, double room, std::chrono::duration<double> time) {
  const Packing packing = sample_packing(submission, time / 4);
  const auto packed = [&](const physics::SampledSize& size) {
    const double records = size.bytes_min * size.share_of_records;
    return size.bytes_min - records + packing.bytes_min(records);
  };
  const physics::SampledSize size = physics::sample_result_bytes(
      submission, [&](const physics::SampledSize& so_far) { return packed(so_far) > room; }, time * 3 / 4);
  return {size.bytes_min, packed(size), size.is_whole};
}

}  // namespace

Result<Density> check_room(Enquirer& enquirer, job::Submission& submission) {
  job::Job& job = submission.job;
  const double most = physics::result_bytes_if_all_last(job);
  if (most <= control::DiskRoom::kept_bytes) {
    if (job.seeding.listed) job.result_bytes = static_cast<std::uint64_t>(most);
    return Density::unknown;
  }
  if (job.overcommit) return Density::unknown;
  const auto outcome = enquirer.ask(control::ask::Room{job.copies});
  TW_TRY(outcome);
  const auto* room = std::get_if<control::DiskRoom>(&outcome->answer);
  if (room == nullptr) return failure("the cluster runs another version of Tidewright");

  const double seeds = job.seeding.listed
                           ? static_cast<double>(job.seed_rows()) *
                                 static_cast<double>(job::packed_seed_bytes(job.seeding.columns.size()))
                           : 0;
  const auto usable = static_cast<double>(room->usable_bytes());
  if (seeds > std::max<double>(usable, control::seed_piece_bytes))
    return tl::unexpected(room->lacks_room_for_seeds(static_cast<std::uint64_t>(seeds), job.copies));
  if (seeds + most <= usable) return Density::unknown;
  const auto time = sampling_time(job);
  const auto began = std::chrono::steady_clock::now();
  if (physics::sample_stays_within(submission, plainly_fitting_share * (usable - seeds), time / 8))
    return Density::sparse;
  const std::chrono::duration<double> spent = std::chrono::steady_clock::now() - began;
  const auto [least, packed, is_whole] =
      estimate(submission, usable - seeds, std::max(time - spent, time / 2));
  const auto all_copies = [&](double bytes) { return size_text(bytes * job.copies); };
  if (seeds + packed <= usable) {
    if (seeds + least > usable)
      fmt::print(
          stderr,
          "tidewright: warning: the job fits only if its records pack well: it takes at least {} before "
          "packing, and the nodes' disks have room for {}\n",
          all_copies(seeds + least), all_copies(usable));
    else if (!is_whole)
      fmt::print(stderr,
                 "tidewright: warning: unless its particles stop early the job takes {}, and the nodes' "
                 "disks have room for {}\n",
                 all_copies(seeds + most), all_copies(usable));
    job.result_bytes = static_cast<std::uint64_t>(packed);
    return Density::unknown;
  }

  return failure(fmt::format(
      "the job cannot fit on the nodes' disks: {} copies of its results{} take at least {} ({} if no "
      "particle stops early) before packing, and the disks have room for {}{}. Packed, they still take {}. "
      "Record less, delete jobs or add nodes; or set overcommit = true, and it will pause when they are full",
      job.copies, seeds > 0 ? " and seeds" : "", all_copies(seeds + least), all_copies(seeds + most),
      all_copies(usable),
      room->owed_bytes > 0 ? fmt::format(", beside the {} that running jobs still need",
                                         all_copies(static_cast<double>(room->owed_bytes)))
                           : "",
      all_copies(seeds + packed)));
}

}  // namespace tidewright::client

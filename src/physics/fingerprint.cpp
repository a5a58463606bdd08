#include "physics/fingerprint.hpp"

#include <xxhash.h>

#include "job/windows.hpp"
#include "physics/seeding.hpp"

namespace tidewright::physics {
namespace {

class Breeze final : public field::BrickProvider {
 public:
  explicit Breeze(const field::Bricks& bricks)
      : values_(std::make_shared<float[]>(bricks.floats_max(), 0.125f)) {}
  Result<field::BrickValues> get(field::BrickKey) override {
    return field::BrickValues(values_, values_.get());
  }

 private:
  std::shared_ptr<float[]> values_;
};

Result<Bytes> outcome_of_a_step(const job::Job& job, const Library& library) {
  const field::Bricks bricks(job.field, {.cells = {4, 4, 4}});
  Breeze breeze(bricks);
  Runner runner(job, bricks, library, field::best_instruction_set());
  Bunch bunch(library.entry().state_size, 1);
  bunch.size = 1;
  job::Seed row;  // a node has no seed file
  for (int a = 0; a < 3; ++a) row.position[a] = (job.seeding.region[a][0] + job.seeding.region[a][1]) / 2;

  TW_TRY(runner.construct());
  runner.set_patience(0.02);
  TW_TRY(seed_particle(job, 0, &row, field::Edges(bricks), runner, bunch));
  TW_TRY(runner.focus_on(breeze, 0, 0, job::Windows(job).snapshots(0)));
  TW_TRY(runner.step(bunch));
  const Result<ByteView> record = runner.record(bunch, field::first_lanes(1));
  TW_TRY(record);
  const Vec position = lane_of(bunch.position, 0);
  if (!is_finite(position)) return failure("a NaN has no fixed bits");
  // The State is left out, since a NaN in it has none either. What matters of it shows in the record.
  Bytes outcome(record->begin(), record->end());
  append(outcome, bytes_of(position));
  append(outcome, bytes_of(bunch.time[0]));
  return outcome;
}

}  // namespace

std::optional<std::uint64_t> fingerprint(const job::Job& job, const Library& library) {
  const Result<Bytes> outcome = outcome_of_a_step(job, library);
  return outcome ? std::optional(XXH3_64bits(outcome->data(), outcome->size())) : std::nullopt;
}

}  // namespace tidewright::physics

#include "store/query/excerpt.hpp"

namespace tidewright::store::query {
namespace {

constexpr std::uint8_t new_steps = 128;

struct [[gnu::packed]] Head {
  std::uint16_t place = 0;
  std::uint8_t ending = 0;
};
static_assert(Query::trajectories_max <= 1 << 16);

class Excerpter final : public Pass {
 public:
  Excerpter(const Question& question, bool with_endings)
      : sieve_(question.periods), writer_(question), with_endings_(with_endings) {}

  Result<> take(std::span<const SliceRow> rows) override {
    for (const SliceRow& row : rows) {
      steps_differ_ |= sieve_.move_to(row);
      if (!sieve_.records().empty() || (with_endings_ && row.ending > job::Ending::reached_end))
        writer_.add(row, sieve_.records(), std::exchange(steps_differ_, false));
    }
    return {};
  }
  void finish(Finding& finding) override { finding.answer = writer_.finish(); }

 private:
  Sieve sieve_;
  ExcerptWriter writer_;
  const bool with_endings_;
  bool steps_differ_ = true;
};

}  // namespace

ExcerptWriter::ExcerptWriter(const Question& question)
    : record_bytes_(question.record_bytes), kept_bytes_(question.kept_bytes()) {
  for (const Place column : question.columns) {
    if (runs_.empty() || runs_.back().offset + runs_.back().bytes != column.offset)
      runs_.push_back({column.offset, 0});
    runs_.back().bytes += column.bytes();
  }
}

void ExcerptWriter::add(const SliceRow& row, std::span<const std::uint32_t> records, bool steps_differ) {
  const auto count = static_cast<std::uint32_t>(records.size());
  const std::size_t most = size_ + sizeof(Head) + sizeof count + count * (sizeof(Step) + kept_bytes_);
  if (most > bytes_.size()) bytes_.resize(2 * most);
  std::byte* to = bytes_.data() + size_;
  const auto put = [&](ByteView bytes) { copy_small(bytes, std::exchange(to, to + bytes.size())); };
  put(bytes_of(
      Head{static_cast<std::uint16_t>(row.index),
           static_cast<std::uint8_t>(static_cast<int>(row.ending) | (steps_differ ? new_steps : 0))}));
  if (steps_differ) {
    put(bytes_of(count));
    for (const std::uint32_t record : records) put(bytes_of(step_of(row, record)));
  }
  for (const std::uint32_t record : records)
    for (const Run run : runs_) put(row.values.subspan(record * record_bytes_ + run.offset, run.bytes));
  size_ = to - bytes_.data();
}

Bytes ExcerptWriter::finish() {
  bytes_.resize(std::exchange(size_, 0));
  return std::move(bytes_);
}

std::unique_ptr<Pass> make_excerpter(const Question& question, bool with_endings) {
  return std::make_unique<Excerpter>(question, with_endings);
}

bool read_excerpt(ByteView excerpt, std::size_t kept_bytes, std::span<job::Track> tracks) {
  const auto take = [&](std::size_t size) {
    return std::exchange(excerpt, excerpt.subspan(size)).first(size);
  };
  std::vector<Step> steps;
  while (excerpt.size() >= sizeof(Head)) {
    const auto head = load<Head>(take(sizeof(Head)).data());
    if ((head.ending & new_steps) != 0) {
      if (excerpt.size() < sizeof(std::uint32_t)) return false;
      const auto count = load<std::uint32_t>(take(sizeof(std::uint32_t)).data());
      if (count > excerpt.size() / sizeof(Step)) return false;
      steps.resize(count);
      for (Step& step : steps) step = load<Step>(take(sizeof step).data());
    }
    const auto ending = static_cast<job::Ending>(head.ending & ~new_steps);
    if (head.place >= tracks.size() || ending > job::Ending::missing_data ||
        steps.size() * kept_bytes > excerpt.size())
      return false;
    job::Track& track = tracks[head.place];
    track.ending = ending;
    track.steps.insert(track.steps.end(), steps.begin(), steps.end());
    append(track.values, take(steps.size() * kept_bytes));
  }
  return excerpt.empty();
}

}  // namespace tidewright::store::query

#include "export/csv.hpp"

#include <cerrno>
#include <charconv>

#include "base/threads.hpp"

namespace tidewright::exports {
namespace {

constexpr std::size_t number_chars_max = 25;  // with its separator
// Printing a number costs far more than reading it, so large batches are shared among threads.
constexpr std::size_t records_worth_a_thread = 8192;
constexpr std::size_t threads_max = 8;

char* put(char* at, auto number) {
  at = std::to_chars(at, at + number_chars_max, number).ptr;
  *at = ',';
  return at + 1;
}

char* put_value(char* at, job::Column::Type type, const std::byte* value) {
  switch (type) {
    case job::Column::Type::f64: return put(at, load<double>(value));
    case job::Column::Type::f32: return put(at, load<float>(value));
    case job::Column::Type::i64: return put(at, load<std::int64_t>(value));
    case job::Column::Type::i32: return put(at, load<std::int32_t>(value));
  }
  return at;
}

std::size_t records_in(std::span<const job::Track> tracks) {
  std::size_t records = 0;
  for (const job::Track& track : tracks) records += track.steps.size();
  return records;
}

void format(const job::Job& job, std::span<const job::Track> tracks, std::string& text) {
  text.resize(records_in(tracks) * (job.physics.columns.size() + 2) * number_chars_max);
  char* at = text.data();
  for (const job::Track& track : tracks) {
    const std::byte* value = track.values.data();
    for (const Step step : track.steps) {
      at = put(put(at, track.trajectory), job.timeline.time_at(step));
      for (const job::Column& column : job.physics.columns) {
        at = put_value(at, column.type, value);
        value += column.bytes();
      }
      at[-1] = '\n';
    }
  }
  text.resize(at - text.data());
}

// A name is quoted if it would otherwise break the header.
std::string heading(const std::string& name) {
  if (name.find_first_of(",\"\r\n") == std::string::npos) return name;
  std::string quoted = "\"";
  for (const char letter : name) quoted.append(letter == '"' ? 2 : 1, letter);
  return quoted + '"';
}

auto cannot_write() { return failure("cannot write the output: " + std::generic_category().message(errno)); }

Result<> write(const std::string& text, std::FILE* out) {
  if (std::fwrite(text.data(), 1, text.size(), out) != text.size()) return cannot_write();
  return {};
}

}  // namespace

Result<> print_csv(const job::Job& job, const job::TrackSource& source, job::TrajectoryRange range,
                   std::FILE* out) {
  std::string header = "trajectory,time";
  for (const job::Column& column : job.physics.columns) header += ',' + heading(column.name);
  TW_TRY(write(header + '\n', out));

  std::vector<std::string> texts(threads_max);
  const auto print = [&](std::span<const job::Track> tracks) -> Result<> {
    const std::size_t parts =
        std::clamp<std::size_t>(records_in(tracks) / records_worth_a_thread, 1, threads_max);
    std::vector<std::future<void>> formatted;
    for (std::size_t i = 0; i < parts; ++i) {
      const std::size_t first = tracks.size() * i / parts, end = tracks.size() * (i + 1) / parts;
      const auto format_part = [&, i, first, end] {
        format(job, tracks.subspan(first, end - first), texts[i]);
      };
      formatted.push_back(i == 0 ? std::async(std::launch::deferred, format_part) : try_async(format_part));
    }
    for (std::size_t i = 0; i < parts; ++i) {
      formatted[i].get();
      TW_TRY(write(texts[i], out));
    }
    return {};
  };
  TW_TRY(source(range, print));
  if (std::fflush(out) != 0) return cannot_write();
  return {};
}

Result<> print_selection(job::Job job, const job::TrackSource& source, const job::Selection& selection,
                         std::FILE* out) {
  const std::vector<job::Column> recorded = std::exchange(job.physics.columns, {});
  for (const std::uint32_t column : selection.columns) job.physics.columns.push_back(recorded[column]);
  return print_csv(job, source, job::TrajectoryRange{0, selection.trajectories.size()}, out);
}

Result<job::Digest> print_and_digest_csv(const job::Job& job, const job::TrackSource& source,
                                         job::TrajectoryRange range, std::FILE* out) {
  job::Digest digest;
  const auto add = [&, bytes = job.record_bytes()](const job::Track& track) {
    for (std::size_t i = 0; i < track.steps.size(); ++i) {
      digest.add(track.trajectory, job.timeline.time_at(track.steps[i]),
                 ByteView(track.values).subspan(i * bytes, bytes));
    }
  };
  const job::TrackSource digesting = [&](job::TrajectoryRange wanted, const job::TrackSink& sink) {
    return source(wanted, [&](std::span<const job::Track> tracks) {
      std::ranges::for_each(tracks, add);
      return sink(tracks);
    });
  };
  TW_TRY(print_csv(job, digesting, range, out));
  return digest;
}

}  // namespace tidewright::exports

// formats_bench JOB.toml THREADS: checks the job as `submit` does, and then decodes each of its slabs once.
#include <fmt/format.h>
#include <sys/resource.h>

#include <chrono>

#include "dataset/dataset.hpp"
#include "dataset/parallel.hpp"
#include "job/job_file.hpp"
#include "platform/real/objects/objects.hpp"

using namespace tidewright;

namespace {

double seconds_of(const auto& work) {
  const auto start = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

template <class T>
T or_exit(Result<T> result) {
  if (result) return std::move(*result);
  fmt::print(stderr, "{}\n", result.error().message);
  std::exit(1);
}

}  // namespace

int main(int, char** arguments) {
  std::shared_ptr<const field::Description> field;
  const double checking = seconds_of([&] {
    field = std::make_shared<field::Description>(or_exit(job::read_job_file(arguments[1])).job.field);
  });
  fmt::print("{} files checked in {:.2f} s, and described in {} kB", field->files.files.size(), checking,
             wire::encode(*field).size() / 1000);

  std::vector<field::SlabKey> leaders;
  for (field::SlabKey key; key.member < field->members; ++key.member)
    for (key.snapshot = 0; key.snapshot < field->times.size(); ++key.snapshot)
      for (key.variable = 0; key.variable < field->variables.size(); ++key.variable)
        for (key.slab = 0; key.slab < field::Slabs(*field, key).count(); ++key.slab)
          if (field::Slabs(*field, key).leader() == key) leaders.push_back(key);
  if (const int threads = std::stoi(arguments[2]); threads > 0) {
    const dataset::Dataset dataset(field);
    const auto objects = platform::make_objects();
    dataset::Pages pages;
    const double decoding = seconds_of([&] {
      dataset::in_parallel(leaders.size(), threads, [&](std::size_t i) {
        or_exit(dataset.read(*objects, field::Slabs(*field, leaders[i]).together(), pages));
      });
    });
    fmt::print("; {:.2f} GB/s of floats",
               1e-9 * field->snapshot_bytes() * field->times.size() * field->members / decoding);
  }
  fmt::print("\n");
}

#include "dataset/listing.hpp"

#include <mutex>

#include "dataset/formats.hpp"
#include "dataset/parallel.hpp"
#include "dataset/paths.hpp"

namespace tidewright::dataset {

Result<Listing> list_variables(platform::Objects& objects, const Request& request) {
  constexpr std::size_t threads = 16;
  const Result<Matches> matches = match_patterns(objects, request);
  TW_TRY(matches);
  std::vector<std::string> paths;
  for (const Match& match : *matches)
    for (const Paths& file : match.files) paths.push_back(file.front());
  Listing listing;
  std::map<std::string, std::size_t> last_files;  // so that the threads' order does not matter
  std::mutex mutex;
  const auto list = [&](std::size_t i) -> Result<> {
    Buffered buffered(objects);
    const Result<field::File> file = find_file(buffered, request.format, paths[i]);
    TW_TRY(file);
    const OpenContainer container = open_container(buffered, request.format, *file, {.with_others = true});
    TW_TRY(container);
    const std::lock_guard lock(mutex);
    listing.is_whole &= (*container)->is_listed();
    for (const Array& array : (*container)->arrays()) {
      if ((array.dimensions.size() < 2 && array.refusal.empty()) || last_files[array.name] > i) continue;
      last_files[array.name] = i;
      listing.variables[array.name] = array;
    }
    return {};
  };
  std::vector<Result<>> outcomes(paths.size());
  in_parallel(paths.size(), threads, [&](std::size_t i) { outcomes[i] = list(i); });
  for (const Result<>& outcome : outcomes) TW_TRY(outcome);
  return listing;
}

}  // namespace tidewright::dataset

#include "client/wind_copies.hpp"

#include "client/enquirer.hpp"
#include "dataset/pins.hpp"
#include "platform/real/objects/objects.hpp"

namespace tidewright::client {
namespace {

// Up to this size checksums take about a second, and let the files be moved whether or not there are copies.
constexpr std::uint64_t cheap_bytes_max = 2048 * MiB;

// One file of each folder stands for it. A node never reads a copy that this misses.
control::ask::SameFiles question_about(platform::Objects& objects, const field::Files& files) {
  std::map<std::string_view, const std::string*> by_folder;
  for (const field::File& file : files.files)
    for (const platform::Object& object : file.joined.empty() ? std::span(&file.object, 1) : file.joined) {
      const std::string_view path = object.path;
      if (platform::is_url(path)) continue;
      by_folder[files.format == field::Format::zarr ? path : path.substr(0, path.rfind('/'))] = &object.path;
    }
  control::ask::SameFiles question;
  const std::size_t stride = by_folder.size() / control::ask::SameFiles::files_max + 1;
  for (std::size_t nth = 0; const auto& [folder, path] : by_folder)
    if (nth++ % stride == 0) question.files.emplace_back(*path, objects.identity_of(*path));
  return question;
}

// True also if no node can tell.
bool has_copies(Client& client, const membership::View& view, const control::ask::SameFiles& question) {
  constexpr int tries = 3;
  std::vector<std::string> addresses;
  for (const membership::Member& member : view.members)
    if (member.standing != membership::Standing::absent) addresses.push_back(member.address);
  bool has_original = false;
  for (int tried = 0; tried < tries; ++tried) {
    std::size_t accepted = 0;
    for (const control::Answer& answer : client.ask_each(addresses, question)) {
      const auto* error = std::get_if<Error>(&answer);
      if (error && error->kind == Error::Kind::bad_input) return true;
      accepted += error ? 0 : 1;
    }
    has_original |= accepted > 0;
    if (accepted >= addresses.size()) break;
  }
  return !has_original;
}

}  // namespace

Result<> pin_for_cluster(Client& client, field::Files& files) {
  const std::uint64_t bytes = dataset::bytes_without_checksums(files, dataset::Stores::paths);
  if (bytes == 0) return {};
  const auto objects = platform::make_objects();
  if (bytes > cheap_bytes_max) {
    const Result<membership::View> view = client.view();
    TW_TRY(view);
    if (!has_copies(client, *view, question_about(*objects, files))) return {};
  }
  const Result<> added = dataset::complete_checksums(*objects, files, dataset::Stores::paths);
  return added ? added : bad_input(added.error().message);
}

}  // namespace tidewright::client

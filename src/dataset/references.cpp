#include "dataset/references.hpp"

#include <boost/algorithm/string.hpp>

namespace tidewright::dataset {
namespace {

// Empty if it cannot be read.
std::string head_of(platform::Objects& objects, const std::string& path) {
  const auto object = objects.stat(path);
  if (!object || !*object) return "";
  std::string head(std::min<std::uint64_t>((*object)->bytes, 64 * KiB), '\0');
  return objects.read(**object, 0, std::as_writable_bytes(std::span(head))) ? boost::trim_left_copy(head)
                                                                            : "";
}

}  // namespace

tl::unexpected<Error> refusal_of_kerchunk(const std::string& path) {
  return bad_input(path +
                   " holds kerchunk references, which are not supported; name the files that they refer to "
                   "in [field] files");
}

Result<> refuse_references(platform::Objects& objects, const std::string& path) {
  const std::string head = head_of(objects, path);
  if (head.starts_with('{') && (boost::contains(head, "\"refs\"") || boost::contains(head, ".zgroup\"") ||
                                boost::contains(head, ".zarray\"")))
    return refusal_of_kerchunk(path);
  // Its first format, and its second.
  if (head.empty() &&
      (boost::contains(head_of(objects, path + "/refs/branch.main/ref.json"), "\"snapshot\"") ||
       head_of(objects, path + "/repo").starts_with("ICE")))
    return bad_input(path +
                     " is an Icechunk repository, which is not supported; write its arrays to a Zarr store, "
                     "or name the files that it refers to in [field] files");
  return {};
}

}  // namespace tidewright::dataset

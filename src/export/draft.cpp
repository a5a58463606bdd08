#include "export/draft.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

namespace tidewright::exports {
namespace {

namespace fs = std::filesystem;
using platform::Descriptor;
using platform::system_failure;

constexpr std::string_view draft_mark = ".incomplete-";

// Not mkstemp and mkdtemp, whose permissions would keep a shared folder's other users out.
std::string unique_suffix() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

// A shell completes a folder's name with a slash.
fs::path plain(const fs::path& out) {
  std::error_code ignored;
  const fs::path absolute = fs::absolute(out, ignored);
  return absolute.has_filename() ? absolute : absolute.parent_path();
}

bool is_our_store(const fs::path& folder) {
  std::ifstream attributes(folder / ".zattrs");
  return nlohmann::json::parse(attributes, nullptr, false).contains("tidewright_complete");
}

void remove_abandoned_drafts(const fs::path& out) {
  const std::string prefix = out.filename().string().append(draft_mark);
  std::error_code ignored;
  for (const fs::directory_entry& entry : fs::directory_iterator(out.parent_path(), ignored)) {
    if (!entry.path().filename().string().starts_with(prefix)) continue;
    const Descriptor lock(::open((entry.path() / "lock").c_str(), O_RDWR | O_CLOEXEC));
    if (lock && ::flock(lock.get(), LOCK_EX | LOCK_NB) == 0) {
      // Locks do not reach across every shared file system. If its writer lives after all, it must
      // find its content gone, and not publish half of it.
      fs::rename(entry.path() / "content", entry.path() / "abandoned", ignored);
      fs::remove_all(entry.path(), ignored);
    }
  }
}

}  // namespace

Result<Format> format_of_destination(const fs::path& out) {
  const fs::path path = plain(out);
  const auto refuse = [&](std::string_view why) {
    return bad_input(fmt::format("-o {}: {}", out.string(), why));
  };
  if (path.extension() != ".nc" && path.extension() != ".zarr") {
    return refuse("the format is not known; end the name with .nc or .zarr");
  }
  const Format format = path.extension() == ".nc" ? Format::netcdf : Format::zarr;

  std::error_code ignored;
  if (!fs::is_directory(path.parent_path(), ignored))
    return refuse("its folder does not exist; make it first");
  if (::access(path.parent_path().c_str(), W_OK) != 0)
    return refuse("its folder is read-only; choose another");
  if (!fs::exists(path, ignored)) return format;
  const bool replaceable = format == Format::netcdf ? fs::is_regular_file(path, ignored)
                                                    : fs::is_directory(path, ignored) &&
                                                          (fs::is_empty(path, ignored) || is_our_store(path));
  if (!replaceable)
    return refuse("it exists and is not an earlier export; remove it, or choose another name");
  return format;
}

Result<std::unique_ptr<Draft>> Draft::begin(const fs::path& out) {
  const fs::path path = plain(out);
  remove_abandoned_drafts(path);
  const fs::path folder = path.string().append(draft_mark).append(unique_suffix());
  if (::mkdir(folder.c_str(), 0777) != 0) return system_failure("make", folder);
  return std::unique_ptr<Draft>(new Draft(path, folder));
}

Draft::Draft(fs::path out, fs::path folder)
    : out_(std::move(out)),
      folder_(std::move(folder)),
      lock_(::open((folder_ / "lock").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666)) {
  ::flock(lock_.get(), LOCK_EX);  // where there are no locks, no draft is taken for abandoned
}

Draft::~Draft() {
  lock_ = Descriptor();
  // Renamed first, so that a node that is still writing into it cannot keep it from being emptied.
  const fs::path doomed = folder_.string() + "-done";
  std::error_code error;
  fs::rename(folder_, doomed, error);
  fs::remove_all(error ? folder_ : doomed, error);
}

Result<> Draft::publish() {
  TW_TRY(format_of_destination(out_));  // something else may have taken the name meanwhile
  // A rename cannot replace a folder, and not every shared file system can exchange two.
  const fs::path earlier = folder_ / "earlier";
  std::error_code ignored;
  if (fs::is_directory(out_, ignored) && ::rename(out_.c_str(), earlier.c_str()) != 0) {
    return system_failure("replace", out_);
  }
  if (::rename(content().c_str(), out_.c_str()) != 0) {
    const auto error = system_failure("write", out_);
    fs::rename(earlier, out_, ignored);
    return error;
  }
  return sync(out_.parent_path());
}

Result<> sync(const fs::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return system_failure("open", path);
  // EINVAL: the file system has no such thing.
  if (::fsync(file.get()) != 0 && errno != EINVAL) return system_failure("sync", path);
  return {};
}

Result<> write_whole(const fs::path& path, ByteView bytes, const fs::path& scratch) {
  const fs::path temporary = scratch / unique_suffix();
  std::ofstream file(temporary, std::ios::binary);
  file.write(reinterpret_cast<const char*>(bytes.data()), static_cast<std::streamsize>(bytes.size()));
  file.close();
  if (!file) return system_failure("write", path);
  TW_TRY(sync(temporary));
  if (::rename(temporary.c_str(), path.c_str()) != 0) return system_failure("write", path);
  return {};
}

}  // namespace tidewright::exports

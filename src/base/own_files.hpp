// The files that are installed with this program, found from where it lies.
#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <optional>

namespace tidewright {

// `relative` is from the program's folder. Nothing, if it is not there, or if anyone could have put it
// there: a program that was copied to /tmp/x has a /tmp/share that is not its own.
inline std::optional<std::filesystem::path> own_file(const std::filesystem::path& relative) {
  std::error_code ignored;
  const auto program = std::filesystem::read_symlink("/proc/self/exe", ignored);
  const auto whole = (program.parent_path() / relative).lexically_normal();
  struct stat own {
  }, status{};
  if (!whole.is_absolute() || ::stat("/proc/self/exe", &own) != 0) return std::nullopt;
  std::filesystem::path reached;
  for (const auto& part : whole) {
    // Unless its folder is sticky, a group that can write there could replace the program itself.
    const bool is_shared = (status.st_mode & S_IWGRP) != 0 && (status.st_mode & S_ISVTX) != 0;
    const bool is_in_the_open = is_shared || (status.st_mode & S_IWOTH) != 0;
    reached /= part;
    if (::lstat(reached.c_str(), &status) != 0) return std::nullopt;
    const bool is_ours = status.st_uid == 0 || status.st_uid == ::geteuid() || status.st_uid == own.st_uid;
    // Whoever owns a folder that holds the program could have changed the program.
    const bool holds_program = program.native().starts_with(reached.native() + "/");
    if (is_in_the_open && !is_ours && !holds_program) return std::nullopt;
    if (::stat(reached.c_str(), &status) != 0) return std::nullopt;
  }
  return whole;
}

}  // namespace tidewright

// HDF5 and ecCodes crash or loop on some damaged files, and serve one thread at a time. So they are only ever
// called in helper processes: copies of this program that run one function at a time, and have no file open.
// A helper is used again, and ends after some idle seconds or with its parent.
#pragma once

#include <functional>

#include "base/result.hpp"
#include "base/wire.hpp"

namespace tidewright::dataset::helper {

// Runs in a helper, before main() and before any global that needs a constructor is made.
// It throws a std::exception that says what is wrong with the file.
using Task = Bytes (*)(ByteView request);
using ReadRange = std::function<Result<>(std::uint64_t offset, std::span<std::byte> to)>;

// Safe on any thread. A task that throws, crashes or loops makes `path` damaged. An error of `read` is
// returned as it is. A helper that is killed from outside is replaced.
Result<Bytes> run(Task task, ByteView request, const std::string& path, const ReadRange& read = {});

template <class Answer>
Result<Answer> ask(Task task, const auto& request, const std::string& path, const ReadRange& read = {}) {
  const Result<Bytes> bytes = run(task, wire::encode(request), path, read);
  TW_TRY(bytes);
  if (std::optional<Answer> answer = wire::decode<Answer>(*bytes)) return std::move(*answer);
  return failure(path + " is damaged: it cannot be made out; fetch it again");
}

// For tasks: has the caller's `read` fill `to`. It does not return if that fails.
void read_range(std::uint64_t offset, std::span<std::byte> to);
// For tasks: fails a file that may well be sound.
[[noreturn]] void refuse(std::string_view why_and_remedy);
// For tasks: this machine lacks a part of a library, which is no fault of the file.
[[noreturn]] void lack(std::string_view what);
// For tasks: a function or variable of a shared library. It does not return if there is none.
void* find_symbol(const char* library, const char* name);

}  // namespace tidewright::dataset::helper

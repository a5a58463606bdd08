#include "export/parquet_file.hpp"

#include <fmt/format.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "base/c_strings.hpp"
#include "export/draft.hpp"
#include "physics/program/python.hpp"

namespace tidewright::exports {
namespace {

using Json = nlohmann::json;

const Result<std::vector<std::string>>& writer_command() {
  static const auto command = physics::program::python_command("tidewright.parquet_command", "numpy pyarrow")
                                  .map_error([](const Error&) {
                                    return Error{Error::Kind::failure,
                                                 "Parquet needs Python 3.11 or later, with numpy and "
                                                 "pyarrow; run `pip install numpy pyarrow`, or "
                                                 "set TIDEWRIGHT_PYTHON to an interpreter that has them"};
                                  });
  return command;
}

Json json_of(const Attributes& attributes) {
  Json json = Json::object();
  for (const auto& attribute : attributes)
    std::visit([&](const auto& value) { json[attribute.first] = value; }, attribute.second);
  return json;
}

Bytes text_of(const Json& json) {
  const std::string text = json.dump(-1, ' ', false, Json::error_handler_t::replace);
  const ByteView bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

}  // namespace

Result<std::vector<std::string>> ParquetFile::command() { return writer_command(); }

Result<> ParquetFile::check_writer() {
  TW_TRY(writer_command());
  return {};
}

ParquetFile::~ParquetFile() {
  if (child_ <= 0) return;
  ::shutdown(socket_.get(), SHUT_RDWR);
  ::waitpid(child_, nullptr, 0);
}

Result<> ParquetFile::create() {
  Result<std::vector<std::string>> command = writer_command();
  TW_TRY(command);
  command->push_back(path_);
  int ends[2];
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0)
    return platform::system_failure("write", path_);
  socket_ = platform::Descriptor(ends[0]);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, ends[1], STDIN_FILENO);
  const int error =
      posix_spawnp(&child_, command->front().c_str(), &actions, nullptr, c_strings(*command).data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  ::close(ends[1]);
  if (error != 0)
    return failure(
        fmt::format("cannot run {}: {}", command->front(), std::generic_category().message(error)));

  constexpr const char* numpys_types[] = {"f8", "f4", "i8", "i4", "i1"};
  Json columns = Json::array();
  for (const Variable& variable : schema_.variables) {
    columns.push_back({{"name", variable.name},
                       {"type", numpys_types[static_cast<std::size_t>(variable.type)]},
                       {"attributes", json_of(variable.attributes)}});
  }
  return send(text_of(columns));
}

Result<> ParquetFile::write(const Band& band) {
  const std::size_t obs = schema_.variables[Layout::time].chunk[1];
  const auto* times = reinterpret_cast<const double*>(band.arrays[Layout::time].data());
  std::vector<std::size_t> counts(band.rows);
  std::size_t records = 0;
  for (std::size_t row = 0; row < band.rows; ++row, times += obs)
    records += counts[row] =
        std::partition_point(times, times + obs, [](double time) { return !std::isnan(time); }) - times;
  columns_.resize(band.arrays.size());
  for (std::size_t v = 0; v < columns_.size(); ++v) {
    const std::size_t bytes = schema_.variables[v].value_bytes();
    const ByteView from = band.arrays[v];
    columns_[v].resize(records * bytes);
    std::byte* to = columns_[v].data();
    for (std::size_t row = 0; row < band.rows; to += counts[row++] * bytes) {
      if (schema_.variables[v].per_record)
        copy_small(from.subspan(row * obs * bytes, counts[row] * bytes), to);
      else
        for (std::size_t i = 0; i < counts[row]; ++i)
          copy_small(from.subspan(row * bytes, bytes), to + i * bytes);
    }
  }
  return write(columns_, records);
}

Result<> ParquetFile::write(std::span<const Bytes> columns, std::size_t rows) {
  for (std::size_t v = 0; rows > 0 && v < columns.size(); ++v)
    TW_TRY(send(ByteView(columns[v]).first(rows * schema_.variables[v].value_bytes())));
  return {};
}

Result<> ParquetFile::finish(const Attributes& global) {
  TW_TRY(send({}));
  TW_TRY(send(text_of(json_of(global))));
  TW_TRY(verdict());
  return sync(path_);
}

Result<> ParquetFile::send(ByteView message) {
  const std::uint64_t size = message.size();
  for (ByteView rest : {bytes_of(size), message}) {
    while (!rest.empty()) {
      const ssize_t sent = ::send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL);
      if (sent < 0 && errno != EINTR) return verdict();
      if (sent > 0) rest = rest.subspan(sent);
    }
  }
  return {};
}

// The child's last words. Only once it has had all the messages can they be good.
Result<> ParquetFile::verdict() {
  ::shutdown(socket_.get(), SHUT_WR);
  std::string said(4 * KiB, '\0');
  ssize_t size = 0;
  do {
    size = ::recv(socket_.get(), said.data(), said.size(), MSG_WAITALL);
  } while (size < 0 && errno == EINTR);
  said.resize(std::max<ssize_t>(size, 0));
  if (said == "written") return {};
  return failure(
      fmt::format("cannot write {}: {}", path_.string(), said.empty() ? "Python ended too soon" : said));
}

}  // namespace tidewright::exports

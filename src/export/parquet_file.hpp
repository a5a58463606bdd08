// An export as one Parquet table, with a column for each variable. Our Python package writes it with pyarrow,
// in a child process that is sent a group of rows at a time.
#pragma once

#include <filesystem>

#include "export/bands.hpp"
#include "platform/real/files.hpp"

namespace tidewright::exports {

class ParquetFile {
 public:
  static Result<std::vector<std::string>> command();  // that runs parquet_command.py
  static Result<> check_writer();

  ParquetFile(std::filesystem::path path, const Schema& schema) : path_(std::move(path)), schema_(schema) {}
  ParquetFile(const ParquetFile&) = delete;
  ~ParquetFile();

  Result<> create();
  // Of a Layout: a row for each record.
  Result<> write(const Band& band);
  Result<> write(std::span<const Bytes> columns, std::size_t rows);
  Result<> finish(const Attributes& global);

 private:
  Result<> send(ByteView message);
  Result<> verdict();

  const std::filesystem::path path_;
  const Schema& schema_;
  platform::Descriptor socket_;
  pid_t child_ = -1;
  std::vector<Bytes> columns_;
};

}  // namespace tidewright::exports

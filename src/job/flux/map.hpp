// A flux map's files, as rows of cells within a region and a period. It holds only a few blocks of them at
// once.
#pragma once

#include <filesystem>

#include "job/flux/cells.hpp"
#include "job/flux/periods.hpp"
#include "job/job.hpp"

namespace tidewright::job::flux {

// For a message, where a map was given in place of a text.
inline bool is_named_as_a_map(const std::filesystem::path& path) {
  return path.extension() == ".nc" || path.extension() == ".nc4" || path.extension() == ".zarr";
}

// Its functions throw a Mistake.
class Map {
 public:
  // `keys` is the release's table `flux`, and must outlive this.
  Map(const Section& keys, const std::filesystem::path& folder, const field::Description& field,
      const Release& release);

  const std::vector<std::string>& paths() const { return paths_; }
  const Meaning& meaning() const { return reading_.meaning; }
  const Reading& reading() const { return reading_; }  // of the first file
  const Axis& columns() const { return axes_[0]; }
  const Axis& rows() const { return axes_[1]; }
  // Their records are numbered from 0, among those that the period needs.
  const std::vector<Period>& periods() const { return periods_; }
  std::size_t records() const { return records_.size(); }

  // `kg` is what each cell of a row emits in the flux's unit of time, and is 0 where a value is missing. It
  // is called on several threads, at most once for each row of each record.
  using Take = std::function<void(std::size_t record, std::size_t row, std::span<const double> kg)>;
  using Wants = std::function<bool(std::size_t record, std::size_t row)>;
  void read(const Take& take, const Wants& wants) const;
  // Reads every row of those records, and refuses values that cannot be fluxes.
  using WantsRecord = std::function<bool(std::size_t record)>;
  void read_and_check(const Take& take, const WantsRecord& wants) const;

 private:
  struct File {
    std::shared_ptr<const dataset::Container> container;
    std::optional<std::size_t> time_dimension;
  };
  struct Record {
    std::size_t file;
    std::uint64_t index;
    double time;

    auto operator<=>(const Record&) const = default;
  };
  // Some records of one file, and some rows.
  struct Block {
    std::size_t first_record, end_record, first_row, end_row;
  };
  struct Findings;

  std::vector<Dates> open(const Release& release);
  const dataset::Array& array_of(std::size_t file) const { return *files_[file].container->find(variable_); }
  dataset::Selection box_of(const Block& block) const;
  std::vector<Block> blocks() const;
  Result<Findings> read(const Block& block, dataset::Pages& pages, const Take& take,
                        const Wants& wants) const;
  std::vector<Block> blocks_for(const Wants& wants) const;
  std::vector<Findings> read(std::span<const Block> all, const Take& take, const Wants& wants) const;

  const Section keys_;
  const std::string variable_;
  const field::Calendar calendar_;
  std::shared_ptr<platform::Objects> objects_;
  std::vector<std::string> paths_;
  std::vector<File> files_;
  std::array<Axis, 2> axes_;
  Reading reading_;
  double least_rate_ = INFINITY;  // in kg m-2 s-1, that a value of 1 stands for in any cell and period
  std::array<std::vector<double>, 2> weights_;  // by column and by row: their product turns a value into kg
  std::vector<Period> periods_;
  std::vector<Record> records_;  // by file and index
};

}  // namespace tidewright::job::flux

// The one place that knows which formats there are.
#pragma once

#include "dataset/buffered.hpp"
#include "dataset/container.hpp"

namespace tidewright::dataset {

// By what the path holds. NetCDF if it is none of them, so that find_file() says what is wrong.
field::Format format_of(platform::Objects& objects, const std::string& path);

// What a path is just now. `bad_input` if it is missing, or of another format, whose `source` it then names.
Result<field::File> find_file(platform::Objects& objects, field::Format format, const std::string& path);

OpenContainer open_container(Buffered& objects, field::Format format, const field::File& file,
                             const Purpose& purpose);

}  // namespace tidewright::dataset

// The form of a job's definition and of its record in the registry: a mark, the format's version, the
// struct's fields, and a checksum.
#pragma once

#include "base/schema.hpp"

namespace tidewright::stored {

// Of all that a cluster keeps: jobs, their plans, chunks, and the folders that hold them. Raise it for a
// change that a new field cannot express, and go on reading every version from 1, which is 0.4.0's.
constexpr std::uint32_t format = 1;

// Bad input unless this version reads that format. Before 0.4.0 there was no number: that counts as 0.
Result<> check_format(std::int64_t found, const std::string& path);

Bytes wrap(ByteView fields);
Result<ByteView> unwrap(ByteView bytes);

Bytes encode(const schema::Struct auto& value) { return wrap(schema::encode(value)); }

// An error's message goes on from "... cannot be read: ".
template <schema::Struct T>
Result<T> decode(ByteView bytes) {
  return unwrap(bytes).and_then(schema::decode<T>);
}

}  // namespace tidewright::stored

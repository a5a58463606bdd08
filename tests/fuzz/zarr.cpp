// The input is a store: each object is a line "=== NAME", and then its bytes.
#include "fuzz/winds.hpp"

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace tidewright;
  constexpr std::string_view mark = "\n=== ";
  dataset::MemoryStore store;
  for (std::string_view rest(data, size); rest.starts_with(mark);) {
    const std::string_view object = rest.substr(mark.size(), rest.find(mark, mark.size()) - mark.size());
    rest.remove_prefix(mark.size() + object.size());
    const std::string name(object.substr(0, object.find('\n')));
    const ByteView bytes = std::as_bytes(std::span(object.substr(std::min(name.size() + 1, object.size()))));
    store.put("/winds/" + name, {bytes.begin(), bytes.end()});
  }
  dataset::read_winds(store, field::Format::zarr);
  return 0;
}

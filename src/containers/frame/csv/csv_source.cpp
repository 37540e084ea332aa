#include "containers/frame/csv/csv_source.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "containers/frame/source.hpp"
#include "farheap/errors.hpp"

namespace farheap::frame {

CsvSource::CsvSource(std::istream& input, std::optional<std::uint64_t> file_bytes,
                     const ObjectSpace& neighbour)
    : input_(input), total_bytes_(file_bytes.value_or(0)) {
  if (!file_bytes) copy_ = neighbour.make_temporary();
}

void CsvSource::read(std::size_t bytes, std::string& out) {
  // Whole chunks, so that chunk n of the copy starts at n times their size.
  bytes = (bytes + kMaxChunkBytes - 1) / kMaxChunkBytes * kMaxChunkBytes;
  if (replaying_) return read_copy(bytes, out);
  if (input_.eof()) return;
  const std::size_t before = out.size();
  out.resize(before + bytes);
  input_.read(&out[before], static_cast<std::streamsize>(bytes));
  if (input_.fail() && !input_.eof()) throw Error("reading the CSV text failed");
  out.resize(before + static_cast<std::size_t>(input_.gcount()));
  for (std::string_view rest = std::string_view(out).substr(before); !rest.empty();) {
    const std::string_view chunk = rest.substr(0, kMaxChunkBytes);
    if (copy_) copy_->put(Extent().key(position_ / kMaxChunkBytes), chunk, Access::kOnce);
    position_ += chunk.size();
    rest.remove_prefix(chunk.size());
  }
}

void CsvSource::rewind() {
  total_bytes_ = std::exchange(position_, 0);
  replaying_ = copy_.has_value();
  if (replaying_) return;
  input_.clear();
  if (!input_.seekg(0)) throw Error("reading the CSV text a second time failed");
}

void CsvSource::read_copy(std::size_t bytes, std::string& out) {
  const Source chunks{.space = copy_.value(), .extent = {.objects = UINT64_MAX}};
  std::vector<std::uint64_t> wanted;
  for (std::uint64_t at = position_; at < std::min(position_ + bytes, total_bytes_);
       at += kMaxChunkBytes) {
    wanted.push_back(at / kMaxChunkBytes);
  }
  chunks.read(wanted, [&](std::string_view /*key*/, std::string_view chunk) {
    out += chunk;
    position_ += chunk.size();
  });
}

}  // namespace farheap::frame

#include "frame/csv/csv_source.hpp"

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <iostream>
#include <system_error>
#include <utility>
#include <vector>

#include "farheap/errors.hpp"
#include "frame/query/source.hpp"

namespace farheap::frame {
namespace {

/// `std::cin` shows a failed read as an end, and only `stdin` knows better. True after a signal.
bool should_read_again(const std::istream& input) {
  const int cause = errno;
  if (input.rdbuf() != std::cin.rdbuf() || std::ferror(stdin) == 0 || std::feof(stdin) != 0) {
    return false;
  }
  std::clearerr(stdin);
  if (cause != EINTR) throw std::system_error(cause, std::generic_category());
  return true;
}

/// Goes round the stream, for which a short read is a failure that it may be set to throw for.
std::size_t read_buffer(std::istream& input, char* out, std::size_t bytes) {
  if (input.eof()) return 0;
  if (input.fail()) throw Error("reading the CSV text failed");
  std::size_t got = 0;
  try {
    do {
      got += static_cast<std::size_t>(
          input.rdbuf()->sgetn(out + got, static_cast<std::streamsize>(bytes - got)));
    } while (got < bytes && should_read_again(input));
  } catch (const std::exception& cause) {
    throw Error(std::string("reading the CSV text failed: ") + cause.what());
  }
  if (got < bytes) input.setstate(std::ios::eofbit & ~input.exceptions());
  return got;
}

}  // namespace

CsvSource::CsvSource(std::istream& input, std::optional<std::uint64_t> file_bytes,
                     const ObjectSpace& neighbour)
    : input_(input), total_bytes_(file_bytes.value_or(0)) {
  if (!file_bytes) copy_ = neighbour.make_temporary();
}

void CsvSource::read(std::size_t bytes, std::string& out) {
  // Whole chunks, so that chunk n of the copy starts at n times their size.
  bytes = (bytes + kMaxChunkBytes - 1) / kMaxChunkBytes * kMaxChunkBytes;
  if (replaying_) return read_copy(bytes, out);
  if (ended_) return;
  const std::size_t before = out.size();
  out.resize(before + bytes);
  const std::size_t got = read_buffer(input_, &out[before], bytes);
  out.resize(before + got);
  ended_ = got < bytes;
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
  ended_ = false;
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

// The file that `farheap heap export` writes, as docs/internals/export-format.md describes it. Both
// ends stream, so it may be a pipe.
#pragma once

#include <cstdint>
#include <cstdio>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "abi.hpp"
#include "client/heap_session.hpp"
#include "protocol/object.hpp"
#include "protocol/wire.hpp"

namespace farheap::cli {

struct ExportHeader {
  std::string heap_name;
  std::uint64_t pointer_id = 0;
  /// Roughly what one copy of the objects takes in a pool, for showing progress.
  std::uint64_t footprint_bytes = 0;
  FARHEAP_FIELDS(heap_name, pointer_id, footprint_bytes)
};

using ExportedObject = client::ScannedObject;

struct ExportedPage {
  protocol::ContainerId container = 0;
  std::vector<ExportedObject> objects;
  FARHEAP_FIELDS(container, objects)
};

struct ExportEnd {
  std::uint64_t objects = 0;
  FARHEAP_FIELDS(objects)
};

struct ExportAbi {
  std::vector<AbiTrait> traits;
  FARHEAP_FIELDS(traits)
};

using ExportBlock = std::variant<ExportHeader, ExportedPage, ExportEnd, ExportAbi>;

/// Calls throw `Error`, naming the file.
class ExportWriter {
 public:
  ExportWriter(std::FILE* file, std::string name, const ExportHeader& header,
               std::vector<AbiTrait> abi = own_abi());

  void add(ExportedPage page);
  void finish();

 private:
  void write_block(const ExportBlock& block);
  void write(std::string_view bytes);

  std::FILE* file_;
  std::string name_;
  std::string buffer_;
  std::uint64_t checksum_ = 0;
  std::uint64_t objects_ = 0;
};

/// Calls throw `Error` if the file is damaged or cut. They return nothing that has not been
/// checked.
class ExportReader {
 public:
  ExportReader(std::FILE* file, std::string name);

  const ExportHeader& header() const { return header_; }
  /// Empty for a file of version 1.
  const std::vector<AbiTrait>& abi() const { return abi_; }
  /// Empty once the file has ended as it should. The page's views point into `buffer`.
  std::optional<ExportedPage> next(std::string& buffer);

 private:
  ExportBlock read_block(std::string& buffer);
  void read(std::string& buffer, std::size_t bytes);
  [[noreturn]] void refuse(std::string_view why) const;

  std::FILE* file_;
  std::string name_;
  ExportHeader header_;
  std::vector<AbiTrait> abi_;
  std::uint64_t checksum_ = 0;
  std::uint64_t objects_ = 0;
  std::uint64_t offset_ = 0;
  std::uint64_t block_offset_ = 0;
  bool ended_ = false;
};

}  // namespace farheap::cli

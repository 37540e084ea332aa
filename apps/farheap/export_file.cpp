#include "export_file.hpp"

#include <fmt/core.h>

#include <utility>

#include "base/system_error.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"

namespace farheap::cli {
namespace {

constexpr std::string_view kMagic = "farheap export\r\n";
constexpr std::uint32_t kExportVersion = 2;
constexpr std::uint32_t kVersionWithoutAbi = 1;
/// The largest object, after the rest of its page.
constexpr std::uint32_t kMaxBlockBytes = 66 * kMiB;

// Each starts from the last, so a block that is moved, repeated or left out does not pass.
std::uint64_t chain(std::uint64_t checksum, std::string_view block) {
  return XXH3_64bits_withSeed(block.data(), block.size(), checksum);
}

}  // namespace

ExportWriter::ExportWriter(std::FILE* file, std::string name, const ExportHeader& header,
                           std::vector<AbiTrait> abi)
    : file_(file), name_(std::move(name)) {
  write(kMagic);
  write(protocol::encode(kExportVersion));
  write_block(header);
  write_block(ExportAbi{std::move(abi)});
}

void ExportWriter::add(ExportedPage page) {
  objects_ += page.objects.size();
  if (!page.objects.empty()) write_block(std::move(page));
}

void ExportWriter::finish() {
  write_block(ExportEnd{objects_});
  if (std::fflush(file_) != 0) throw_errno("cannot write " + name_);
}

void ExportWriter::write_block(const ExportBlock& block) {
  buffer_.clear();
  protocol::WireWriter(buffer_).put(block);
  checksum_ = chain(checksum_, buffer_);
  write(protocol::encode(static_cast<std::uint32_t>(buffer_.size())));
  write(buffer_);
  write(protocol::encode(checksum_));
}

void ExportWriter::write(std::string_view bytes) {
  if (std::fwrite(bytes.data(), 1, bytes.size(), file_) != bytes.size()) {
    throw_errno("cannot write " + name_);
  }
}

ExportReader::ExportReader(std::FILE* file, std::string name)
    : file_(file), name_(std::move(name)) {
  std::string buffer;
  read(buffer, kMagic.size());
  if (buffer != kMagic) throw Error(name_ + " was not written by `farheap heap export`");
  read(buffer, sizeof kExportVersion);
  const auto version = protocol::load<std::uint32_t>(buffer.data());
  if (version != kExportVersion && version != kVersionWithoutAbi) {
    throw Error(fmt::format("{} has version {}, and this program reads {}; upgrade it", name_,
                            version, kExportVersion));
  }
  const ExportBlock first = read_block(buffer);
  if (!std::holds_alternative<ExportHeader>(first)) refuse("should be the header");
  header_ = std::get<ExportHeader>(first);
  if (version == kVersionWithoutAbi) return;
  const ExportBlock second = read_block(buffer);
  if (!std::holds_alternative<ExportAbi>(second)) refuse("should be the ABI");
  abi_ = std::get<ExportAbi>(second).traits;
}

std::optional<ExportedPage> ExportReader::next(std::string& buffer) {
  if (ended_) return std::nullopt;
  ExportBlock block = read_block(buffer);
  if (auto* page = std::get_if<ExportedPage>(&block)) {
    objects_ += page->objects.size();
    return std::move(*page);
  }
  const auto* end = std::get_if<ExportEnd>(&block);
  if (end == nullptr || end->objects != objects_) refuse("is out of place");
  if (std::fgetc(file_) != EOF) refuse("should be the last");
  ended_ = true;
  return std::nullopt;
}

ExportBlock ExportReader::read_block(std::string& buffer) {
  block_offset_ = offset_;
  std::string number;
  read(number, sizeof(std::uint32_t));
  const auto bytes = protocol::load<std::uint32_t>(number.data());
  if (bytes > kMaxBlockBytes) refuse("has an impossible length");
  read(buffer, bytes);
  read(number, sizeof checksum_);
  checksum_ = chain(checksum_, buffer);
  if (protocol::load<std::uint64_t>(number.data()) != checksum_) refuse("fails its checksum");
  std::optional<ExportBlock> block = protocol::decode<ExportBlock>(buffer);
  if (!block) refuse("is malformed");
  return std::move(*block);
}

void ExportReader::read(std::string& buffer, std::size_t bytes) {
  buffer.resize(bytes);
  const std::size_t got = std::fread(buffer.data(), 1, bytes, file_);
  offset_ += got;
  if (got == bytes) return;
  if (std::ferror(file_) != 0) throw_errno("cannot read " + name_);
  throw Error(fmt::format("{} is cut or damaged: it ends early, at byte {}", name_, offset_));
}

void ExportReader::refuse(std::string_view why) const {
  throw Error(fmt::format("{} is damaged: the block at byte {} {}", name_, block_offset_, why));
}

}  // namespace farheap::cli

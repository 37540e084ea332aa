#include "program_sim/mix/hash_map_mix.hpp"

namespace farheap::sim {
namespace {

const ListedMix<HashMapMix<std::string>> kHashMapOfText("hash-map-of-text");
const ListedMix<HashMapMix<Block>> kHashMapOfBlocks("hash-map-of-blocks");

}  // namespace
}  // namespace farheap::sim

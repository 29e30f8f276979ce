#include "strategy_package/elf_library.h"

#include <elf.h>

#include <boost/algorithm/string/replace.hpp>
#include <cstring>

#include "strategy_package/search_paths.h"

namespace lomond {
namespace {

// Bytes beyond the end of the image are zero.
template <typename Type>
Type read_elf_value(std::string_view image, std::size_t offset) {
  Type value{};
  image.copy(reinterpret_cast<char*>(&value), sizeof(value), std::min(offset, image.size()));
  return value;
}

void append_elf_value(std::string& image, const auto& value) {
  image.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

struct DynamicString {
  std::size_t entry_offset;  // Of its Elf64_Dyn in the image.
  std::string text;
};

std::vector<DynamicString> list_dynamic_strings(std::string_view image, Elf64_Sxword tag) {
  if (!is_elf_image(image)) return {};
  const auto header = read_elf_value<Elf64_Ehdr>(image, 0);
  std::vector<Elf64_Phdr> loaded_segments;
  std::size_t offset = image.size();
  for (std::size_t index = 0; index < header.e_phnum; ++index) {
    const auto segment = read_elf_value<Elf64_Phdr>(image, header.e_phoff + index * sizeof(Elf64_Phdr));
    if (segment.p_type == PT_LOAD) loaded_segments.push_back(segment);
    if (segment.p_type == PT_DYNAMIC) offset = segment.p_offset;
  }
  std::vector<DynamicString> strings;
  std::size_t table_offset = image.size();
  for (Elf64_Dyn entry; (entry = read_elf_value<Elf64_Dyn>(image, offset)).d_tag != DT_NULL; offset += sizeof(entry)) {
    if (entry.d_tag == tag) strings.push_back({offset});
    if (entry.d_tag != DT_STRTAB) continue;
    for (const Elf64_Phdr& segment : loaded_segments) {
      const std::size_t segment_offset = entry.d_un.d_ptr - segment.p_vaddr;
      if (segment_offset < segment.p_filesz) table_offset = segment.p_offset + segment_offset;
    }
  }
  for (auto& [entry_offset, text] : strings) {
    const std::size_t text_offset = table_offset + read_elf_value<Elf64_Dyn>(image, entry_offset).d_un.d_val;
    const std::string_view tail = image.substr(std::min(text_offset, image.size()));
    text = tail.substr(0, tail.find('\0'));
  }
  return strings;
}

}  // namespace

bool is_elf_image(std::string_view content) { return content.starts_with(ELFMAG); }

std::vector<std::string> list_needed_libraries(std::string_view image) {
  std::vector<std::string> names;
  for (const DynamicString& name : list_dynamic_strings(image, DT_NEEDED)) names.push_back(Path(name.text).filename());
  return names;
}

std::vector<Path> list_run_path(std::string_view image, const Path& origin) {
  std::vector<Path> directories;
  for (const Elf64_Sxword tag : {DT_RUNPATH, DT_RPATH}) {
    for (DynamicString& run_path : list_dynamic_strings(image, tag)) {
      for (const char* variable : {"$ORIGIN", "${ORIGIN}"})
        boost::replace_all(run_path.text, variable, origin.native());
      std::ranges::move(split_search_path(run_path.text), std::back_inserter(directories));
    }
  }
  return directories;
}

std::string remove_needed_directories(std::string_view image) {
  std::string result;
  for (const auto& [entry_offset, name] : list_dynamic_strings(image, DT_NEEDED)) {
    if (name.find('/') == name.npos) continue;
    if (result.empty()) result = image;
    auto entry = read_elf_value<Elf64_Dyn>(image, entry_offset);
    entry.d_un.d_val += name.rfind('/') + 1;
    result.replace(entry_offset, sizeof(entry), reinterpret_cast<const char*>(&entry), sizeof(entry));
  }
  return result;
}

std::string make_stub_library(std::string_view model_image, const std::vector<std::string>& needed_names,
                              const std::string& run_path, const std::string& own_name) {
  // The image has the headers, the null symbol, the strings and the dynamic section, each at its own file offset.
  constexpr std::size_t kSegmentCount = 3;
  constexpr std::size_t kSymbolOffset = sizeof(Elf64_Ehdr) + kSegmentCount * sizeof(Elf64_Phdr);
  constexpr std::size_t kStringOffset = kSymbolOffset + sizeof(Elf64_Sym);
  constexpr std::size_t kMaxPageSize = 64 << 10;

  std::string strings(1, '\0');
  std::vector<Elf64_Dyn> entries;
  const auto add_string = [&](Elf64_Sxword tag, const std::string& text) {
    entries.push_back({tag, {strings.size()}});
    strings += text + '\0';
  };
  for (const std::string& name : needed_names) add_string(DT_NEEDED, name);
  if (!own_name.empty()) add_string(DT_SONAME, own_name);
  add_string(DT_RPATH, run_path);  // Unlike DT_RUNPATH, it precedes LD_LIBRARY_PATH.
  strings.append(-strings.size() % alignof(Elf64_Dyn), '\0');
  entries.insert(entries.end(), {{DT_STRTAB, {kStringOffset}},
                                 {DT_STRSZ, {strings.size()}},
                                 {DT_SYMTAB, {kSymbolOffset}},
                                 {DT_SYMENT, {sizeof(Elf64_Sym)}},
                                 {DT_NULL, {0}}});
  const std::size_t dynamic_offset = kStringOffset + strings.size();
  const std::size_t dynamic_size = entries.size() * sizeof(Elf64_Dyn);
  const std::size_t size = dynamic_offset + dynamic_size;

  auto header = read_elf_value<Elf64_Ehdr>(model_image, 0);
  header.e_phoff = sizeof(header);
  header.e_phnum = kSegmentCount;
  header.e_entry = header.e_shoff = header.e_shnum = header.e_shstrndx = 0;
  std::string image;
  append_elf_value(image, header);
  append_elf_value(image, Elf64_Phdr{PT_LOAD, PF_R | PF_W, 0, 0, 0, size, size, kMaxPageSize});
  append_elf_value(image, Elf64_Phdr{PT_DYNAMIC, PF_R | PF_W, dynamic_offset, dynamic_offset, dynamic_offset,
                                     dynamic_size, dynamic_size, alignof(Elf64_Dyn)});
  append_elf_value(image, Elf64_Phdr{PT_GNU_STACK, PF_R | PF_W});
  append_elf_value(image, Elf64_Sym{});
  image += strings;
  for (const Elf64_Dyn& entry : entries) append_elf_value(image, entry);
  return image;
}

}  // namespace lomond

# liblomond_python.so is optional, so that the main binary does not depend on Python.
set(Python3_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter that runs Python strategies")
find_package(Python3 COMPONENTS Interpreter Development.Embed)
find_path(PYBIND11_INCLUDE_DIRECTORY pybind11/embed.h)
if(NOT Python3_FOUND OR NOT PYBIND11_INCLUDE_DIRECTORY)
  message(STATUS "Python strategies are disabled; they need python3-dev and pybind11-dev")
  return()
endif()

add_library(lomond_python MODULE bindings.cpp python_strategy.cpp source_digest.cpp)
target_include_directories(lomond_python SYSTEM PRIVATE ${PYBIND11_INCLUDE_DIRECTORY})
target_link_libraries(lomond_python PRIVATE Python3::Python)
target_compile_definitions(lomond_python PRIVATE NDEBUG LOMOND_PYTHON_EXECUTABLE="${Python3_EXECUTABLE}")
# The library is loaded with RTLD_GLOBAL, and its static libstdc++ must not replace that of extension modules.
target_link_options(lomond_python PRIVATE LINKER:--exclude-libs,ALL)
set_target_properties(lomond_python PROPERTIES CXX_VISIBILITY_PRESET hidden LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
lomond_embed_files(bindings.cpp python/loader.py)
lomond_embed_files(source_digest.cpp ${python_plugin_sources})

install(TARGETS lomond_python DESTINATION lib/lomond)

# Attributes
